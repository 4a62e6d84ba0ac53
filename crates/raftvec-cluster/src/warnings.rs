//! Tells the operator about settings that put data at risk.

use std::collections::BTreeMap;

use raftvec_api::NodeStatus;
use raftvec_replication::NodeId;

use crate::catalog::CatalogState;

const MISSING_VOTER_WARNING: &str = "a shard has fewer voters than replication_factor, and \
    tolerates fewer failures until a node can take the missing replica";

/// Lists the warnings of `nodes`, then each one about redundancy, with its collections.
pub(crate) fn list_warnings(state: &CatalogState, nodes: &[NodeStatus]) -> Vec<String> {
    let mut names_by_warning = BTreeMap::<_, Vec<_>>::new();
    for (name, record) in &state.collections {
        if let Some(warning) = record.spec.0.get_redundancy_warning() {
            names_by_warning.entry(warning).or_default().push(name);
        }
        let replication_factor = record.spec.0.replication_factor as usize;
        if (record.shards.iter()).any(|group| group.voters.len() < replication_factor) {
            let names = names_by_warning.entry(MISSING_VOTER_WARNING).or_default();
            names.push(name);
        }
    }
    let collection_warnings = names_by_warning
        .into_iter()
        .map(|(warning, names)| format!("collections {names:?}: {warning}"));
    let node_warnings = nodes.iter().flat_map(|node| node.warnings.clone());
    node_warnings.chain(collection_warnings).collect()
}

/// Logs the warnings that `state` adds to `previous`, for the collections with a voter on `node_id`.
pub(crate) fn log_new_warnings(previous: &CatalogState, state: &CatalogState, node_id: NodeId) {
    for (name, record) in &state.collections {
        let Some(warning) = record.spec.0.get_redundancy_warning() else {
            continue;
        };
        let is_known = previous.collections.get(name).is_some_and(|known| {
            known.uuid == record.uuid && known.spec.0.get_redundancy_warning() == Some(warning)
        });
        if !is_known && (record.shards.iter()).any(|group| group.voters.contains(&node_id)) {
            tracing::warn!(collection = ?name, "{warning}");
        }
    }
}
