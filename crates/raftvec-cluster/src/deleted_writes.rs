//! Keeps the write ids of a deleted collection, so that a retry cannot apply to its successor.
//!
//! The ids are too many for the catalog. Each voter saves those of its replica when it deletes it,
//! and the catalog lists the voters until the ids expire. The successor's nodes save a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use raftvec_api::{Error, Result};
use raftvec_replication::{GroupId, ReplicationError};
use tokio::sync::OnceCell;

use crate::catalog::{CatalogState, DeletedShard};
use crate::context::NodeContext;
use crate::member::Member;
use crate::protocol::{PEER_TIMEOUT, Request};
use crate::retry::wait_until;
use crate::write_id_set::{WriteIdSet, collect_write_ids};
use crate::{ClusterNode, ShardMachine};

const FILE_PREFIX: &str = "deleted-writes-";
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) type DeletedWriteCache = Mutex<BTreeMap<GroupId, Arc<OnceCell<Arc<WriteIdSet>>>>>;

fn format_file_name(group_id: GroupId) -> String {
    format!("{FILE_PREFIX}{group_id}")
}

impl<S: ShardMachine> ClusterNode<S> {
    /// Returns the write ids of each shard of the recently deleted collections named `collection`.
    pub async fn fetch_deleted_writes(&self, collection: &str) -> Result<Vec<Arc<WriteIdSet>>> {
        let context = self.get_context();
        let state = &*context.get_state()?;
        let Some(shards) = state.extension.retry_records.deleted_shards.get(collection) else {
            return Ok(Vec::new());
        };
        try_join_all(shards.iter().map(|shard| async move {
            let cache = &context.deleted_write_cache;
            let cell = cache.lock().entry(shard.group_id).or_default().clone();
            let fetch = || context.fetch_write_ids(state, shard).map_ok(Arc::new);
            cell.get_or_try_init(fetch).await.cloned()
        }))
        .await
    }
}

impl NodeContext {
    /// Merges the sets of all voters that answer, because a follower may have lagged.
    async fn fetch_write_ids(
        &self,
        state: &CatalogState,
        shard: &DeletedShard,
    ) -> Result<WriteIdSet> {
        let (voters, other_nodes): (Vec<_>, Vec<_>) =
            (state.nodes.keys().copied()).partition(|node_id| shard.node_ids.contains(node_id));
        let request = Request::ReadDeletedWrites(shard.group_id);
        let call_node =
            |node_id| self.call_node::<Option<WriteIdSet>>(node_id, &request, FETCH_TIMEOUT);
        let mut responses = join_all(voters.into_iter().map(call_node)).await;
        let has_failure = responses.iter().any(Result::is_err);
        if !responses.iter().flatten().any(Option::is_some) {
            responses = join_all(other_nodes.into_iter().map(call_node)).await;
        }
        let sets = responses.into_iter().flatten().flatten();
        match sets.reduce(WriteIdSet::merge_set) {
            None if has_failure => Err(Error::unavailable(format!(
                "write_id may repeat a write to a deleted collection of the same name, whose \
                 nodes {:?} do not answer",
                shard.node_ids
            ))),
            merged => Ok(merged.unwrap_or_default()),
        }
    }

    /// Adds `write_ids` to those that this node has saved for `group_id`.
    async fn save_write_ids(&self, group_id: GroupId, write_ids: WriteIdSet) -> Result<()> {
        let name = format_file_name(group_id);
        // After a crash during the removal of a replica, its files have fewer ids than were saved.
        let saved_ids = self.node_file.read_sibling(name.clone()).await;
        let write_ids = write_ids.merge_set(saved_ids.ok().flatten().unwrap_or_default());
        self.node_file.write_sibling(name, write_ids).await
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
            match collect_write_ids(&self.host, context.node_file.executor, group_id, machine).await
            {
                Ok(Some(write_ids)) => {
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

    /// Copies the ids of each deleted collection whose successor has a replica on this node, so that
    /// the successor's keyed writes do not depend on the former voters.
    pub async fn copy_deleted_writes(&self) -> Infallible {
        let mut copies = self.context.catalog.subscribe();
        let mut copied_ids = BTreeSet::new();
        loop {
            let state = copies.borrow_and_update().state.clone();
            let mut has_failure = false;
            if let Some(state) = state {
                copied_ids = &copied_ids & &list_deleted_groups(&state);
                for shard in self.list_predecessor_shards(&state) {
                    if copied_ids.contains(&shard.group_id)
                        || self.copy_write_ids(&state, shard).await.is_ok()
                    {
                        copied_ids.insert(shard.group_id);
                    } else {
                        has_failure = true;
                    }
                }
            }
            if has_failure || copies.changed().await.is_err() {
                tokio::time::sleep(COPY_RETRY_INTERVAL).await;
            }
        }
    }

    fn list_predecessor_shards<'a>(&self, state: &'a CatalogState) -> Vec<&'a DeletedShard> {
        let mut predecessor_shards = Vec::new();
        for (name, shards) in &state.extension.retry_records.deleted_shards {
            if let Some(successor) = state.collections.get(name)
                && successor
                    .shards
                    .iter()
                    .any(|group| group.has_member(self.node_id))
            {
                predecessor_shards.extend(shards);
            }
        }
        predecessor_shards
    }

    async fn copy_write_ids(&self, state: &CatalogState, shard: &DeletedShard) -> Result<()> {
        if self.read_deleted_writes(shard.group_id).await?.is_some() {
            return Ok(());
        }
        let write_ids = self.context.fetch_write_ids(state, shard).await?;
        self.context.save_write_ids(shard.group_id, write_ids).await
    }

    pub async fn read_deleted_writes(&self, group_id: GroupId) -> Result<Option<WriteIdSet>> {
        let is_deleted = || !self.stored_group_ids.lock().contains(&group_id);
        wait_until(PEER_TIMEOUT, is_deleted).await;
        if !is_deleted() {
            return Err(Error::unavailable(format!(
                "the replica of group {group_id} has not been deleted yet"
            )));
        }
        let name = format_file_name(group_id);
        self.context.node_file.read_sibling(name).await
    }
}
