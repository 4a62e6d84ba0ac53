//! Keeps the write ids of a deleted collection, so that a retry cannot apply to its successor.
//!
//! The ids are too many for the catalog. Each voter saves those of its replica when it deletes it,
//! and the catalog lists the voters until the ids expire. Those voters, the catalog's members and
//! the successor's nodes then each save the complete set.

mod stopped_replica;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use raftvec_api::{Error, Result};
use raftvec_replication::{GroupId, NodeId, ReplicationError};
use serde::{Deserialize, Serialize};

use crate::catalog::{CatalogState, DeletedShard};
use crate::context::NodeContext;
use crate::member::Member;
use crate::protocol::{PEER_TIMEOUT, Request};
use crate::retry::wait_until;
use crate::{ShardMachine, WriteIdSet};
use stopped_replica::collect_write_ids;

const FILE_PREFIX: &str = "deleted-writes-";
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_COPY_COUNT: usize = 4;

/// Which of a shard's acknowledged writes a saved set is known to include.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Coverage {
    /// The replica was not serving, so its disk may have been old.
    #[default]
    Unknown,
    /// All that this voter acknowledged to a leader.
    Voter,
    Complete,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SavedWriteIds {
    write_ids: WriteIdSet,
    coverage: Coverage,
}

type NodeResponse = (NodeId, Result<Option<SavedWriteIds>>);

/// Returns whether the sets in `responses` include every write that `shard` acknowledged.
fn are_responses_complete(shard: &DeletedShard, responses: &[NodeResponse]) -> bool {
    let list_nodes = |min_coverage| {
        Vec::from_iter(responses.iter().filter_map(|(node_id, response)| {
            matches!(response, Ok(Some(saved)) if saved.coverage >= min_coverage)
                .then_some(*node_id)
        }))
    };
    !list_nodes(Coverage::Complete).is_empty()
        || shard.intersects_every_majority(&list_nodes(Coverage::Voter))
        || BTreeSet::from_iter(list_nodes(Coverage::Unknown)).is_superset(&shard.list_voters())
}

/// Returns whether `node_id` saves the complete ids of `shard`, which belonged to `collection`.
fn is_copy_holder(
    state: &CatalogState,
    collection: &str,
    shard: &DeletedShard,
    node_id: NodeId,
) -> bool {
    let successor = state.collections.get(collection).into_iter();
    let mut successor_groups = successor.flat_map(|record| &record.shards);
    shard.list_voters().contains(&node_id)
        || state.catalog_group.has_member(node_id)
        || successor_groups.any(|group| group.has_member(node_id))
}

fn format_file_name(group_id: GroupId) -> String {
    format!("{FILE_PREFIX}{group_id}")
}

impl NodeContext {
    pub async fn fetch_deleted_writes(&self, collection: &str) -> Result<Vec<Arc<WriteIdSet>>> {
        let state = &*self.get_state()?;
        let Some(shards) = state.extension.retry_records.deleted_shards.get(collection) else {
            return Ok(Vec::new());
        };
        try_join_all(shards.iter().map(|shard| async move {
            let cache = &self.deleted_write_cache;
            let cell = cache.lock().entry(shard.group_id).or_default().clone();
            let fetch = || {
                self.fetch_write_ids(state, collection, shard)
                    .map_ok(Arc::new)
            };
            cell.get_or_try_init(fetch).await.cloned()
        }))
        .await
    }

    /// Merges the nodes' sets. Fails if they may lack an id that an unreachable node has.
    async fn fetch_write_ids(
        &self,
        state: &CatalogState,
        collection: &str,
        shard: &DeletedShard,
    ) -> Result<WriteIdSet> {
        let voter_ids = shard.list_voters();
        let (voters, other_nodes): (Vec<_>, Vec<_>) =
            (state.nodes.keys().copied()).partition(|node_id| voter_ids.contains(node_id));
        let request = &Request::ReadDeletedWrites(shard.group_id);
        let call_node = |node_id| async move {
            (
                node_id,
                self.call_node(node_id, request, FETCH_TIMEOUT).await,
            )
        };
        let mut responses: Vec<NodeResponse> = join_all(voters.into_iter().map(call_node)).await;
        if !are_responses_complete(shard, &responses) {
            responses.extend(join_all(other_nodes.into_iter().map(call_node)).await);
        }
        let failed_ids = Vec::from_iter(responses.iter().filter_map(|(node_id, response)| {
            (response.is_err() && is_copy_holder(state, collection, shard, *node_id))
                .then_some(*node_id)
        }));
        if !failed_ids.is_empty() && !are_responses_complete(shard, &responses) {
            return Err(Error::unavailable(format!(
                "write_id may repeat a write to a deleted collection of the same name, whose \
                 nodes {failed_ids:?} do not answer"
            )));
        }
        let sets = responses
            .into_iter()
            .filter_map(|(_, response)| Some(response.ok()??.write_ids));
        Ok(sets.reduce(WriteIdSet::merge_set).unwrap_or_default())
    }

    /// Adds `added` to the ids that this node has saved for `group_id`.
    async fn save_write_ids(&self, group_id: GroupId, added: SavedWriteIds) -> Result<()> {
        let name = format_file_name(group_id);
        // After a crash during the removal of a replica, its files have fewer ids than were saved.
        let saved = self.node_file.read_sibling(name.clone()).await;
        let saved: SavedWriteIds = saved.ok().flatten().unwrap_or_default();
        let merged = SavedWriteIds {
            write_ids: added.write_ids.merge_set(saved.write_ids),
            coverage: added.coverage.max(saved.coverage),
        };
        self.node_file.write_sibling(name, merged).await
    }

    /// Removes the saved and cached ids of all groups but `retained_ids`.
    pub async fn expire_deleted_writes(&self, retained_ids: BTreeSet<GroupId>) -> Result<()> {
        (self.deleted_write_cache.lock()).retain(|group_id, _| retained_ids.contains(group_id));
        let retained_names = BTreeSet::from_iter(retained_ids.into_iter().map(format_file_name));
        let is_expired =
            move |name: &String| name.starts_with(FILE_PREFIX) && !retained_names.contains(name);
        self.node_file.remove_siblings(is_expired).await
    }
}

pub(crate) fn list_deleted_groups(state: &CatalogState) -> BTreeSet<GroupId> {
    let shards = state.extension.retry_records.deleted_shards.values();
    shards.flatten().map(|shard| shard.group_id).collect()
}

impl<S: ShardMachine> Member<S> {
    /// Removes a replica. If `state` lists its shard as deleted, it first saves its write ids.
    pub async fn remove_replica(
        &self,
        state: &CatalogState,
        group_id: GroupId,
        machine: Option<Arc<S>>,
    ) -> Result<(), ReplicationError> {
        let context = &self.context;
        let mut unsaved_ids = None;
        if list_deleted_groups(state).contains(&group_id) {
            let coverage = match self.host.get_replica(group_id) {
                Some(replica) if replica.is_serving() => Coverage::Voter,
                _ => Coverage::Unknown,
            };
            match collect_write_ids(&self.host, context.node_file.executor, group_id, machine).await
            {
                Ok(Some(write_ids)) => {
                    let write_ids = SavedWriteIds {
                        write_ids,
                        coverage,
                    };
                    let result = context.save_write_ids(group_id, write_ids.clone()).await;
                    unsaved_ids = result.is_err().then_some(write_ids);
                }
                Ok(None) => {}
                Err(error) => {
                    tracing::warn!(group_id, %error, "cannot read the write ids of a deleted replica")
                }
            }
        }
        let removal = self.host.remove_replica(group_id).await;
        // A full disk has space only after the removal.
        if let Some(write_ids) = unsaved_ids
            && let Err(error) = context.save_write_ids(group_id, write_ids).await
        {
            tracing::warn!(group_id, %error, "cannot save the write ids of a deleted replica");
        }
        removal
    }

    /// Saves the complete ids of each deleted shard of which this node holds a copy, so that they
    /// survive the outage, removal or disk replacement of the former voters.
    pub async fn copy_deleted_writes(&self) -> Infallible {
        let mut copies = self.context.catalog.subscribe();
        let mut copied_ids = BTreeSet::new();
        loop {
            let state = copies.borrow_and_update().state.clone();
            let mut has_failure = false;
            if let Some(state) = state {
                copied_ids = &copied_ids & &list_deleted_groups(&state);
                let mut shards = self.list_held_shards(&state);
                shards.retain(|(_, shard)| !copied_ids.contains(&shard.group_id));
                for batch in shards.chunks(MAX_CONCURRENT_COPY_COUNT) {
                    let calls = (batch.iter())
                        .map(|(name, shard)| self.copy_write_ids(&state, name, shard));
                    for (result, (_, shard)) in join_all(calls).await.into_iter().zip(batch) {
                        has_failure |= result.is_err();
                        copied_ids.extend(result.map(|()| shard.group_id));
                    }
                }
            }
            if has_failure || copies.changed().await.is_err() {
                tokio::time::sleep(COPY_RETRY_INTERVAL).await;
            }
        }
    }

    /// Returns each shard with the name of its collection.
    fn list_held_shards<'a>(&self, state: &'a CatalogState) -> Vec<(&'a str, &'a DeletedShard)> {
        let collections = state.extension.retry_records.deleted_shards.iter();
        collections
            .flat_map(|(name, shards)| shards.iter().map(move |shard| (name.as_str(), shard)))
            .filter(|(name, shard)| is_copy_holder(state, name, shard, self.node_id))
            .collect()
    }

    async fn copy_write_ids(
        &self,
        state: &CatalogState,
        collection: &str,
        shard: &DeletedShard,
    ) -> Result<()> {
        // The replica's removal writes the same file.
        self.wait_for_replica_removal(shard.group_id).await?;
        if let Ok(Some(saved)) = self.read_deleted_writes(shard.group_id).await
            && saved.coverage == Coverage::Complete
        {
            return Ok(());
        }
        let complete_ids = SavedWriteIds {
            write_ids: self
                .context
                .fetch_write_ids(state, collection, shard)
                .await?,
            coverage: Coverage::Complete,
        };
        self.context
            .save_write_ids(shard.group_id, complete_ids)
            .await
    }

    pub async fn read_deleted_writes(&self, group_id: GroupId) -> Result<Option<SavedWriteIds>> {
        self.wait_for_replica_removal(group_id).await?;
        let name = format_file_name(group_id);
        self.context.node_file.read_sibling(name).await
    }

    async fn wait_for_replica_removal(&self, group_id: GroupId) -> Result<()> {
        let is_deleted = || !self.stored_group_ids.lock().contains(&group_id);
        wait_until(PEER_TIMEOUT, is_deleted).await;
        if !is_deleted() {
            return Err(Error::unavailable(format!(
                "the replica of group {group_id} has not been deleted yet"
            )));
        }
        Ok(())
    }
}
