//! Keeps the write ids of a deleted collection, so that a retry cannot apply to its successor.
//!
//! The ids are too many for the catalog. Each voter saves those of its replica when it deletes it,
//! and the catalog lists the voters until the ids expire.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use raftvec_api::{Error, Result, WriteId};
use raftvec_replication::GroupId;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::{CatalogState, DeletedShard};
use crate::context::NodeContext;
use crate::member::Member;
use crate::protocol::{PEER_TIMEOUT, Request};
use crate::retry::wait_until;
use crate::{ClusterNode, ShardMachine};

const FILE_PREFIX: &str = "deleted-writes-";
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) type DeletedWriteCache = Mutex<BTreeMap<GroupId, Arc<OnceCell<Arc<WriteIdSet>>>>>;

/// The ids in a shard's deduplication table. It holds hashes, and no data of the collection.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WriteIdSet {
    /// Each client id's hash with its greatest sequence, in ascending order.
    clients: Vec<(u64, u64)>,
    /// By the hash of a tenant's name. Version 0 is omitted.
    layout_versions: BTreeSet<(u64, u64)>,
}

impl WriteIdSet {
    /// Takes each client id with its greatest sequence, and each tenant with the layout versions
    /// to which routers may have scoped its ids.
    pub fn new(
        clients: impl IntoIterator<Item = (impl AsRef<[u8]>, u64)>,
        layout_versions: impl IntoIterator<Item = (String, u64)>,
    ) -> Self {
        let mut clients = Vec::from_iter(clients.into_iter().map(hash_key));
        clients.sort_unstable();
        let layout_versions = layout_versions.into_iter().map(hash_key);
        Self {
            clients,
            layout_versions: layout_versions
                .filter(|&(_, version)| version > 0)
                .collect(),
        }
    }

    /// Returns whether the shard answered this write or a later one of its client.
    pub fn contains_id(&self, write_id: &WriteId) -> bool {
        let key = hash_key((&write_id.client_id, write_id.sequence));
        let index = self.clients.partition_point(|client| *client < key);
        (self.clients.get(index)).is_some_and(|client| client.0 == key.0)
    }

    /// Lists the layout versions to which the ids of `tenant` may be scoped.
    pub fn list_layout_versions(&self, tenant: &str) -> impl Iterator<Item = u64> {
        let range = hash_key((tenant, 0))..=hash_key((tenant, u64::MAX));
        let entries = self.layout_versions.range(range);
        entries.map(|&(_, version)| version).chain([0])
    }

    fn merge_set(mut self, other: Self) -> Self {
        self.clients.extend(other.clients);
        self.clients.sort();
        self.clients.dedup();
        self.clients.shrink_to_fit();
        self.layout_versions.extend(other.layout_versions);
        self
    }
}

fn hash_key((key, value): (impl AsRef<[u8]>, u64)) -> (u64, u64) {
    (xxh3_64(key.as_ref()), value)
}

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
            let fetch = || context.fetch_write_ids(state, shard);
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
    ) -> Result<Arc<WriteIdSet>> {
        let request = Request::ReadDeletedWrites(shard.group_id);
        let mut calls = Vec::new();
        for node_id in &shard.node_ids {
            if state.nodes.contains_key(node_id) {
                calls.push(self.call_node::<Option<WriteIdSet>>(*node_id, &request, FETCH_TIMEOUT));
            }
        }
        let responses = join_all(calls).await;
        let has_failure = responses.iter().any(Result::is_err);
        let sets = responses.into_iter().flatten().flatten();
        match sets.reduce(WriteIdSet::merge_set) {
            None if has_failure => Err(Error::unavailable(format!(
                "write_id may repeat a write to a deleted collection of the same name, whose \
                 nodes {:?} do not answer",
                shard.node_ids
            ))),
            merged => Ok(Arc::new(merged.unwrap_or_default())),
        }
    }

    /// Saves the write ids of a stopped replica, if `state` lists its shard as deleted.
    pub async fn save_deleted_writes(
        &self,
        state: &CatalogState,
        group_id: GroupId,
        machine: Arc<impl ShardMachine>,
    ) {
        if !list_deleted_groups(state).contains(&group_id) {
            return;
        }
        let executor = self.node_file.executor;
        let name = format_file_name(group_id);
        if let Some(write_ids) = executor.run(move || machine.collect_write_ids()).await
            && let Err(error) = self.node_file.write_sibling(name, write_ids).await
        {
            tracing::warn!(group_id, %error, "cannot save the write ids of a deleted replica");
        }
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
