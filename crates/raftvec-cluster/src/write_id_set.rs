//! The write ids of a replica that is being deleted.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The ids in a shard's deduplication table. It holds hashes, and no data of the collection.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WriteIdSet {
    /// Each client id's hash with its greatest sequence, in ascending order.
    pub(crate) clients: Vec<(u64, u64)>,
    /// By the hash of a tenant's name. Version 0 is omitted.
    pub(crate) layout_versions: BTreeSet<(u64, u64)>,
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
