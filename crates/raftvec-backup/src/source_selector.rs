//! Selects the replica from which each shard is copied.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use raftvec_api::ShardPlacement;

/// Tries each shard's replicas in a fixed order, because each has its own graph files and a change
/// of replica copies them again. The preferred leader is last.
///
/// A node that has failed for one shard becomes the last choice of all. Otherwise an unresponsive
/// node would cost one timeout for each of its shards.
pub(crate) struct SourceSelector<'a> {
    placements: &'a [ShardPlacement],
    /// The node of each shard in the previous backup, which is tried first.
    previous_node_ids: &'a [u64],
    /// For each shard, the node ids that have failed and their errors.
    failures: Vec<Vec<(u64, String)>>,
    failed_node_ids: BTreeSet<u64>,
}

impl<'a> SourceSelector<'a> {
    pub fn new(placements: &'a [ShardPlacement], previous_node_ids: &'a [u64]) -> Self {
        Self {
            placements,
            previous_node_ids,
            failures: vec![Vec::new(); placements.len()],
            failed_node_ids: BTreeSet::new(),
        }
    }

    /// Returns an index into each shard's `node_ids`.
    pub fn select_sources(&self) -> Result<Vec<usize>> {
        let select_source = |shard_index: usize| {
            self.find_source(shard_index).with_context(|| {
                let errors = self.failures[shard_index].iter();
                let errors = String::from_iter(errors.map(|(_, error)| format!("\n  {error}")));
                format!("cannot copy any replica of shard {shard_index}:{errors}")
            })
        };
        (0..self.placements.len()).map(select_source).collect()
    }

    /// Excludes the shard's selected replica.
    pub fn record_failure(&mut self, shard_index: usize, error: String) {
        if let Some(index) = self.find_source(shard_index) {
            let node_id = self.placements[shard_index].node_ids[index];
            self.failures[shard_index].push((node_id, error));
            self.avoid_node(node_id);
        }
    }

    /// Makes a node the last choice of all shards.
    pub fn avoid_node(&mut self, node_id: u64) {
        self.failed_node_ids.insert(node_id);
    }

    fn find_source(&self, shard_index: usize) -> Option<usize> {
        let failures = &self.failures[shard_index];
        let node_ids = self.placements[shard_index].node_ids.iter();
        let (index, _) = (node_ids.enumerate().rev())
            .filter(|(_, node_id)| failures.iter().all(|(failed_id, _)| failed_id != *node_id))
            .min_by_key(|&(_, node_id)| {
                (
                    self.failed_node_ids.contains(node_id),
                    self.previous_node_ids.get(shard_index) != Some(node_id),
                )
            })?;
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_node_is_the_last_choice_of_the_other_shards() {
        let placements = [[1, 2, 3], [2, 1, 3], [3, 1, 2]].map(|node_ids| ShardPlacement {
            node_ids: node_ids.into(),
            ..ShardPlacement::default()
        });
        let selector = SourceSelector::new(&placements, &[2, 4]);
        assert_eq!(selector.select_sources().unwrap(), [1, 2, 2]);
        let mut selector = SourceSelector::new(&placements, &[]);
        assert_eq!(selector.select_sources().unwrap(), [2, 2, 2]);
        selector.record_failure(0, "timeout".into());
        assert_eq!(selector.select_sources().unwrap(), [1, 1, 2]);

        selector.record_failure(1, "first".into());
        selector.record_failure(1, "second".into());
        assert_eq!(selector.select_sources().unwrap()[1], 2);
        selector.record_failure(1, "third".into());
        assert_eq!(
            selector.select_sources().unwrap_err().to_string(),
            "cannot copy any replica of shard 1:\n  first\n  second\n  third"
        );
    }
}
