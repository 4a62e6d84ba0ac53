//! The text form of `raftvec cluster status`.

use std::collections::BTreeMap;

use raftvec_api::{
    CLUSTER_VERSION_1, ClusterStatus, GroupOutage, Node, NodeStatus, RecoveryProgress,
    ReplicaStatus,
};

use crate::load_report::{format_loads, format_moves};
use crate::output::format_table;

/// Returns a table of the nodes, a table of the replicas, and the moves and purges in progress.
pub fn format_cluster_status(status: &ClusterStatus) -> String {
    let nodes: Vec<_> = status
        .nodes
        .iter()
        .filter_map(|status| Some((status.node.as_ref()?, status)))
        .collect();
    let get_node_name = |node_id: Option<u64>| {
        nodes
            .iter()
            .find(|(node, _)| Some(node.id) == node_id)
            .map_or("none", |(node, _)| &node.name)
    };
    let mut sections = vec![
        format!(
            "Cluster {}, version {}, catalog leader: {}",
            status.cluster_id,
            status.cluster_version.max(CLUSTER_VERSION_1),
            get_node_name(status.catalog_leader_node_id)
        ),
        format_node_table(&nodes),
        format_replica_table(&nodes),
    ];
    sections.extend(format_loads(status));
    sections.extend(format_moves(status));
    sections.extend(crate::resharding::format_tenant_moves(status));
    match &status.purge {
        Some(purge) if purge.is_complete => {
            let items = match jiff::Timestamp::from_second(purge.items_purged_before_time_s as i64)
            {
                Ok(time) if time.as_second() > 0 => {
                    format!(", or an item that was deleted before {time}.")
                }
                _ => ". Deleted items await their first purge.".into(),
            };
            sections.push(format!(
                "Purge: complete; no node holds a deleted tenant or collection{items}"
            ));
        }
        Some(purge) => {
            let rows = purge.pending.iter().map(|pending| {
                let shard = match pending.collection.as_str() {
                    "" => "all".to_owned(),
                    name => format_group_name(name, pending.shard_index),
                };
                let node_name = get_node_name(Some(pending.node_id)).to_owned();
                [shard, node_name, pending.reason.clone()]
            });
            sections.push(format_table(["PURGE UNCONFIRMED", "NODE", "REASON"], rows));
        }
        None => {}
    }
    sections.extend(crate::continuous_backup::format_backups(status));
    sections.extend((status.warnings.iter()).map(|warning| format!("WARNING: {warning}")));
    sections.extend(crate::quarantine::format_quarantined_tenants(status));
    sections.extend(format_outages(&status.outages));
    sections.join("\n\n")
}

/// Returns one paragraph for each distinct outage, or `None` if there is none.
pub fn format_outages(outages: &[GroupOutage]) -> Option<String> {
    let mut names_by_outage = BTreeMap::<_, Vec<_>>::new();
    for outage in outages {
        let heading = if outage.needs_operator {
            "NEEDS AN OPERATOR"
        } else {
            "RECOVERING"
        };
        let names = names_by_outage.entry((heading, &outage.description));
        names
            .or_default()
            .push(format_group_name(&outage.collection, outage.shard_index));
    }
    let paragraphs = names_by_outage
        .into_iter()
        .map(|((heading, description), names)| {
            format!("{heading}: {}\n  {description}", names.join(", "))
        });
    (!outages.is_empty()).then(|| Vec::from_iter(paragraphs).join("\n"))
}

fn format_node_table(nodes: &[(&Node, &NodeStatus)]) -> String {
    let rows = nodes.iter().map(|(node, status)| {
        let state = match (status.reachable, status.draining) {
            (true, false) => "up",
            (true, true) => "draining",
            (false, false) => "unreachable",
            (false, true) => "unreachable, draining",
        };
        let version = if status.reachable {
            status
                .max_cluster_version
                .max(CLUSTER_VERSION_1)
                .to_string()
        } else {
            String::new()
        };
        [
            &node.name,
            &node.id.to_string(),
            &node.rack,
            &node.http_address,
            state,
            &version,
            &status.waiting_for,
        ]
        .map(str::to_owned)
    });
    format_table(
        [
            "NODE",
            "ID",
            "RACK",
            "HTTP",
            "STATE",
            "VERSION",
            "WAITING FOR",
        ],
        rows,
    )
}

fn format_replica_table(nodes: &[(&Node, &NodeStatus)]) -> String {
    let mut replicas: Vec<(&ReplicaStatus, &Node)> = nodes
        .iter()
        .flat_map(|&(node, status)| {
            status
                .catalog_replica
                .iter()
                .chain(&status.replicas)
                .map(move |replica| (replica, node))
        })
        .collect();
    replicas.sort_by_key(|&(replica, node)| (&replica.collection, replica.shard_index, node.id));
    let rows = replicas.into_iter().map(|(replica, node)| {
        let role = match (replica.is_leader, replica.may_vote) {
            _ if replica.is_read_replica => "read replica",
            (true, _) => "leader",
            (false, true) => "follower",
            (false, false) => "non-voting",
        };
        [
            format_group_name(&replica.collection, replica.shard_index),
            node.name.clone(),
            role.to_owned(),
            replica.phase.clone(),
            replica.applied_index.to_string(),
            replica.snapshot_index.to_string(),
            replica.item_count.to_string(),
            replica.unlinked_count.to_string(),
            replica
                .recovery
                .as_ref()
                .map(format_recovery)
                .unwrap_or_default(),
            replica.waiting_for.clone(),
        ]
    });
    format_table(
        [
            "SHARD",
            "NODE",
            "ROLE",
            "PHASE",
            "APPLIED",
            "SNAPSHOT",
            "ITEMS",
            "UNLINKED",
            "RECOVERY",
            "WAITING FOR",
        ],
        rows,
    )
}

fn format_recovery(progress: &RecoveryProgress) -> String {
    if progress.total_bytes == 0 {
        return String::new();
    }
    let remaining_time = progress
        .estimated_remaining_ms
        .map(|milliseconds| format!(", {} s left", milliseconds.div_ceil(1_000)));
    format!(
        "{}/{} MiB from {}{}",
        progress.completed_bytes >> 20,
        progress.total_bytes >> 20,
        progress.source,
        remaining_time.unwrap_or_default()
    )
}

pub fn format_group_name(collection: &str, shard_index: u32) -> String {
    if collection.is_empty() {
        "catalog".to_owned()
    } else {
        format!("{collection}/{shard_index}")
    }
}
