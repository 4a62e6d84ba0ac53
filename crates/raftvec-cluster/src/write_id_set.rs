//! The write ids of a replica that is being deleted, and their collection from its files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raftvec_api::{Error, Result};
use raftvec_replication::{GroupId, ReplicaHost};
use raftvec_transfer::BlockingExecutor;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::ShardMachine;

/// The ids in a shard's deduplication table. It holds hashes, and no data of the collection.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
    pub fn contains_id(&self, client_id: &[u8], sequence: u64) -> bool {
        let key = hash_key((client_id, sequence));
        let index = self.clients.partition_point(|client| *client < key);
        (self.clients.get(index)).is_some_and(|client| client.0 == key.0)
    }

    /// Lists the layout versions to which the ids of `tenant` may be scoped.
    pub fn list_layout_versions(&self, tenant: &str) -> impl Iterator<Item = u64> {
        let range = hash_key((tenant, 0))..=hash_key((tenant, u64::MAX));
        let entries = self.layout_versions.range(range);
        entries.map(|&(_, version)| version).chain([0])
    }

    pub(crate) fn merge_set(mut self, other: Self) -> Self {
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

/// The effect of a log entry on a [`WriteIdSet`].
pub enum WriteIdChange {
    /// Adds a client id's hash with a sequence, and a tenant's hash with a layout version.
    Write((u64, u64), (u64, u64)),
    /// Removes the writes through this log index.
    Expiry(u64),
}

impl WriteIdChange {
    /// Takes one element of each argument of [`WriteIdSet::new`].
    pub fn from_write(client: (&[u8], u64), layout_version: (&str, u64)) -> Self {
        Self::Write(hash_key(client), hash_key(layout_version))
    }
}

/// Stops the replica of `group_id`, and returns the ids in its state and in the rest of its log. The
/// group may have acknowledged entries that this replica has not applied, as after a restart.
///
/// Returns `None` if the replica has no data, as on a replaced disk.
pub(crate) async fn collect_write_ids<S: ShardMachine>(
    host: &ReplicaHost,
    executor: BlockingExecutor,
    group_id: GroupId,
    machine: Option<Arc<S>>,
) -> Result<Option<WriteIdSet>> {
    let replica = host.stop_replica(group_id).await.map_err(convert_error)?;
    let repository = replica.repository.clone();
    let collect = move || S::collect_write_ids(machine.as_deref(), &repository);
    let (applied_index, mut applied_ids) = executor.run(collect).await.map_err(convert_error)?;
    let (mut last_index, mut logged_writes) = (applied_index, BTreeMap::new());
    loop {
        let entries = replica
            .read_entries(last_index + 1)
            .await
            .map_err(convert_error)?;
        match entries.last() {
            Some((index, _)) => last_index = *index,
            None => break,
        }
        let decode =
            move || {
                let entries = entries.into_iter();
                Vec::from_iter(entries.filter_map(|(index, command)| {
                    Some((index, S::decode_write_id_change(command?)?))
                }))
            };
        for (index, change) in executor.run(decode).await {
            match change {
                WriteIdChange::Write(client, layout) => {
                    _ = logged_writes.insert(index, (client, layout))
                }
                WriteIdChange::Expiry(through_index) => {
                    logged_writes = logged_writes.split_off(&through_index.saturating_add(1));
                    if through_index >= applied_index {
                        applied_ids = WriteIdSet::default();
                    }
                }
            }
        }
    }
    let (clients, layout_versions) = logged_writes.into_values().unzip();
    let logged_ids = WriteIdSet {
        clients,
        layout_versions,
    };
    Ok((last_index > 0).then(|| applied_ids.merge_set(logged_ids)))
}

fn convert_error(error: impl ToString) -> Error {
    Error::unavailable(error.to_string())
}
