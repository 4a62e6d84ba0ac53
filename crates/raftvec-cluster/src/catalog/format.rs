//! The encoding of the catalog, which release 0.1.0 can decode exactly while the cluster version is 1.
//!
//! That release starts the state with the cluster id, as a string of 16 bytes. From version 2, the
//! string continues with a [`CatalogExtension`], and from version 3 with its `retry_records`.

use std::collections::BTreeMap;

use bytes::Bytes;
use raftvec_api::{CLUSTER_VERSION_1, CLUSTER_VERSION_3, MAX_CLUSTER_VERSION};
use raftvec_replication::{GroupId, NodeId};
use serde::de::Error as _;
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use uuid::Uuid;

use super::CatalogState;

/// The state that release 0.1.0 lacks. While `cluster_version` is 1 it is not stored, so its other
/// fields must have their defaults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CatalogExtension {
    /// It is encoded first, and decides the encoding of the rest.
    pub cluster_version: u32,
    /// Stops the moves and read replicas that only balance load. Repairs and drains continue.
    pub is_balancing_paused: bool,
    /// By collection UUID. Counts of 0 are omitted.
    pub min_read_replica_counts: BTreeMap<Uuid, u32>,
    /// For each shard whose epoch is not 0, the epoch below which its demotions are revoked.
    pub demotion_epochs: BTreeMap<GroupId, u64>,
    /// The groups that are being added to each collection, by its UUID.
    pub new_shards: BTreeMap<Uuid, Vec<super::Group>>,
    /// Empty before cluster version 3.
    #[serde(skip)]
    pub retry_records: super::RetryRecords,
    /// By shard and node, the last incarnation whose poll may have skipped a demoted voter. Empty
    /// before cluster version 4.
    #[serde(skip)]
    pub incarnations: BTreeMap<GroupId, BTreeMap<NodeId, u64>>,
}

impl CatalogExtension {
    pub fn new(cluster_version: u32) -> Self {
        Self {
            cluster_version,
            is_balancing_paused: false,
            min_read_replica_counts: BTreeMap::new(),
            demotion_epochs: BTreeMap::new(),
            new_shards: Default::default(),
            retry_records: Default::default(),
            incarnations: BTreeMap::new(),
        }
    }
}

impl Default for CatalogExtension {
    fn default() -> Self {
        Self::new(CLUSTER_VERSION_1)
    }
}

#[derive(Serialize)]
struct EncodedState<'a>(
    Bytes,
    #[serde(serialize_with = "CatalogState::serialize")] &'a CatalogState,
);

#[derive(Deserialize)]
struct DecodedState(Bytes, #[serde(with = "CatalogState")] CatalogState);

impl Serialize for CatalogState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut header = self.cluster_id.as_bytes().to_vec();
        if self.extension.cluster_version > CLUSTER_VERSION_1 {
            header = postcard::to_extend(&self.extension, header).map_err(S::Error::custom)?;
        }
        if self.extension.cluster_version >= CLUSTER_VERSION_3 {
            let records = &self.extension.retry_records;
            header = postcard::to_extend(records, header).map_err(S::Error::custom)?;
        }
        if !self.extension.incarnations.is_empty() {
            let incarnations = &self.extension.incarnations;
            header = postcard::to_extend(incarnations, header).map_err(S::Error::custom)?;
        }
        EncodedState(header.into(), self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for CatalogState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let DecodedState(header, mut state) = DecodedState::deserialize(deserializer)?;
        let (cluster_id, extension) = header
            .split_first_chunk()
            .ok_or_else(|| D::Error::custom("the cluster id is truncated"))?;
        state.cluster_id = Uuid::from_bytes(*cluster_id);
        if !extension.is_empty() {
            let records;
            (state.extension, records) =
                postcard::take_from_bytes(extension).map_err(D::Error::custom)?;
            if !records.is_empty() {
                let incarnations;
                (state.extension.retry_records, incarnations) =
                    postcard::take_from_bytes(records).map_err(D::Error::custom)?;
                if !incarnations.is_empty() {
                    state.extension.incarnations =
                        postcard::from_bytes(incarnations).map_err(D::Error::custom)?;
                }
            }
        }
        if state.extension.cluster_version > MAX_CLUSTER_VERSION {
            return Err(D::Error::custom("the cluster version is unsupported"));
        }
        Ok(state)
    }
}
