//! Says which groups do not serve, and whether they recover without an operator.

use raftvec_api::{GroupOutage, NodeStatus, ReplicaStatus};
use raftvec_replication::{FORMER_MACHINE_MESSAGE, ReplicaPhase};

use crate::catalog::{CatalogState, Group};
use crate::context::REMOVAL_CHECK_MESSAGE;

const RECOVER_COMMAND: &str = "`raftvec cluster recover --no-disk-restored`";

/// One voter of a group. `replica` is absent if the node is unreachable or has not opened it.
struct Voter<'a> {
    name: &'a str,
    is_reachable: bool,
    replica: Option<&'a ReplicaStatus>,
}

/// Lists the groups in which no voter serves, the catalog first.
pub(crate) fn list_outages(state: &CatalogState, nodes: &[NodeStatus]) -> Vec<GroupOutage> {
    let shards = state.list_active_collections().flat_map(|record| {
        let name = record.spec.0.name.as_str();
        (0..)
            .zip(&record.shards)
            .map(move |(index, group)| (name, index, group))
    });
    std::iter::once(("", 0, &state.catalog_group))
        .chain(shards)
        .filter_map(|(collection, shard_index, group)| {
            let voters = list_voters(state, nodes, group, (collection, shard_index));
            let (needs_operator, description) = describe_outage(&voters)?;
            Some(GroupOutage {
                collection: collection.to_owned(),
                shard_index,
                needs_operator,
                description,
            })
        })
        .collect()
}

/// `nodes` are in the order of their ids.
fn list_voters<'a>(
    state: &'a CatalogState,
    nodes: &'a [NodeStatus],
    group: &Group,
    shard: (&str, u32),
) -> Vec<Voter<'a>> {
    let create_voter = |node_id| {
        let get_id = |status: &NodeStatus| status.node.as_ref().map(|node| node.id);
        let status = &nodes[nodes.binary_search_by_key(&Some(node_id), get_id).ok()?];
        let mut replicas = status.catalog_replica.iter().chain(&status.replicas);
        Some(Voter {
            name: &state.nodes.get(&node_id)?.name,
            is_reachable: status.reachable,
            replica: replicas.find(|replica| (&*replica.collection, replica.shard_index) == shard),
        })
    };
    let node_ids = group.get_voter_set().into_iter();
    node_ids.filter_map(create_voter).collect()
}

/// Returns whether the group needs an operator, and the explanation, or `None` if it serves.
fn describe_outage(voters: &[Voter]) -> Option<(bool, String)> {
    let list_names = |condition: &dyn Fn(&ReplicaStatus) -> bool| -> Vec<_> {
        let matching = voters
            .iter()
            .filter(|voter| voter.replica.is_some_and(condition));
        matching.map(|voter| voter.name).collect()
    };
    if !list_names(&|replica| replica.phase == ReplicaPhase::Serving.to_string()).is_empty() {
        return None;
    }
    let unreachable = voters.iter().filter(|voter| !voter.is_reachable);
    let unreachable = Vec::from_iter(unreachable.map(|voter| voter.name));
    let (quorum_size, running_count) = (voters.len() / 2 + 1, voters.len() - unreachable.len());
    let unreachable_names = unreachable.join(", ");
    if running_count < quorum_size {
        let description = format!(
            "{running_count} of {} replicas are running, and {quorum_size} are needed. Start \
             {unreachable_names}.",
            voters.len()
        );
        return Some((true, description));
    }
    let stalled = list_names(&|replica| replica.is_stalled);
    if stalled.len() < running_count {
        return Some((
            false,
            "The replicas are recovering. No action is needed.".to_owned(),
        ));
    }
    let blocked = list_names(&|replica| replica.is_blocked_by_rejoin_rule);
    let damaged = list_names(&|replica| replica.has_lost_data);
    let unverified = list_names(&|replica| replica.waiting_for == REMOVAL_CHECK_MESSAGE);
    let moved = list_names(&|replica| replica.waiting_for.ends_with(FORMER_MACHINE_MESSAGE));
    let description = if !unverified.is_empty() {
        format!(
            "{} cannot verify that they have not been removed. Start the catalog's nodes, or, if \
             none of them was removed and no disk was restored, run {RECOVER_COMMAND}.",
            unverified.join(", ")
        )
    } else if blocked.is_empty() {
        format!(
            "{} are running but have no leader. Check their network, disks and logs.",
            stalled.join(", ")
        )
    } else if running_count - damaged.len() < quorum_size {
        let first_choice = match unreachable_names.as_str() {
            "" => "Check their --data-dir".to_owned(),
            names => format!("Start {names}"),
        };
        format!(
            "The disks of {} are empty or lost data, and too few others are running. \
             {first_choice}. Otherwise `raftvec cluster force-rejoin` continues, and may lose \
             acknowledged writes.",
            damaged.join(", ")
        )
    } else if let [voter] = voters {
        format!(
            "{} cannot verify that it is still the only voter. Start the other nodes and those in its \
             --join, or, if no disk was restored, run {RECOVER_COMMAND}.",
            voter.name
        )
    } else if unreachable.is_empty() {
        format!(
            "{} cannot verify their disks, although every replica's node is running. Check the \
             network between them, and what each replica waits for.",
            blocked.join(", ")
        )
    } else if !moved.is_empty() {
        format!(
            "The disks of {} have last served on other machines, which could form a second \
             majority with {unreachable_names}. Start {unreachable_names}. Otherwise reboot or \
             wipe the former machines and, if no disk was restored, run {RECOVER_COMMAND} with \
             `--no-former-machine-returns`.",
            moved.join(", ")
        )
    } else {
        format!(
            "{unreachable_names} may hold the only copy of a write if a disk of {} was restored \
             from an older copy. Start {unreachable_names}, or, if no disk was restored, run \
             {RECOVER_COMMAND}.",
            stalled.join(", ")
        )
    };
    Some((true, description))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is the voter n1, n2 or n3: unreachable, serving, loading, waiting for an
    /// election, blocked by the rejoin rule, or blocked with an empty disk.
    fn describe_voters(states: &str) -> Option<(bool, String)> {
        let create_status = |state| ReplicaStatus {
            phase: if state == 's' { "serving" } else { "" }.to_owned(),
            is_stalled: "wbe".contains(state),
            is_blocked_by_rejoin_rule: "be".contains(state),
            has_lost_data: state == 'e',
            ..ReplicaStatus::default()
        };
        let statuses = states
            .chars()
            .map(|state| (state != 'u').then(|| create_status(state)));
        let statuses = Vec::from_iter(statuses);
        let voters = ["n1", "n2", "n3"].into_iter().zip(&statuses);
        describe_outage(&Vec::from_iter(voters.map(|(name, status)| Voter {
            name,
            is_reachable: status.is_some(),
            replica: status.as_ref(),
        })))
    }

    #[test]
    fn outage_names_the_nodes_and_the_action_that_helps() {
        assert_eq!(describe_voters("usb"), None);
        for (states, needs_operator, expected_text) in [
            ("ulw", false, "No action is needed"),
            (
                "uuw",
                true,
                "1 of 3 replicas are running, and 2 are needed. Start n1, n2.",
            ),
            ("uww", true, "n2, n3 are running but have no leader"),
            (
                "ubw",
                true,
                "Start n1, or, if no disk was restored, run `raftvec cluster recover",
            ),
            ("ueb", true, "The disks of n2 are empty or lost data"),
            ("eee", true, "Check their --data-dir"),
            ("bbw", true, "n1, n2 cannot verify their disks"),
        ] {
            let outage = describe_voters(states).unwrap();
            assert_eq!(outage.0, needs_operator, "{states}");
            assert!(outage.1.contains(expected_text), "{states}: {outage:?}");
        }
    }
}
