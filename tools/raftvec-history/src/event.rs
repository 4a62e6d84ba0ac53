//! The events of a history.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Backup, Edit, Payload, Violation};

/// Microseconds since the start of the history, on the recording process's monotonic clock.
pub type Timestamp = u64;
/// Identifies a tenant.
pub type TenantIndex = u32;
/// Identifies a shard.
pub type ShardIndex = u32;
/// Identifies an embedding generation. A collection starts with generation 0, which is active.
pub type Generation = u32;
/// Identifies a write with all its retries.
pub type WriteId = u64;
/// A log position for each shard, as in a session token.
pub type Positions = BTreeMap<ShardIndex, u64>;

/// One line of a history. The order of events has no meaning.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A write, from its first attempt to its last.
    Write(Write),
    /// A copy of an acknowledged write that was sent later and acknowledged too.
    Duplicate {
        /// The original write.
        write_id: WriteId,
        /// The token in the response to the copy.
        positions: Positions,
    },
    /// A read.
    Read(Read),
    /// A backup and its restore.
    Backup(Backup),
    /// A node's process is about to start, and its previous process has exited.
    NodeStart {
        /// The node's id in the cluster.
        node_id: u64,
        /// The time just before the start.
        time: Timestamp,
    },
    /// No shard had a majority during this interval, which lasted long enough for a refusal.
    MajorityLoss(Interval),
    /// All writes have ended. Each replica is read in full after this.
    FinalPlacement {
        /// A time after the last write.
        time: Timestamp,
        /// The shard and the node id of each replica.
        replicas: Vec<(ShardIndex, u64)>,
    },
    /// A finished move of a tenant in the second collection, whose clients check their own answers.
    TenantMove {
        /// The tenant, its shards and the reason.
        description: String,
        /// Whether the planner requested it.
        is_automatic: bool,
        /// The attempts that were aborted first.
        failed_attempt_count: u32,
    },
    /// A correct answer to an HTTP read of the second collection.
    HttpRead {
        /// The route, or the form of its request.
        route: String,
    },
    /// A correct answer to a sparse query of the second collection.
    SparseQuery,
    /// A violation that requests do not show, such as the exit of a process.
    Failure(Violation),
    /// Context for a person who reads the history. The checker ignores it.
    Note {
        /// When it happened.
        time: Timestamp,
        /// What happened.
        text: String,
    },
}

/// The time from a request to its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    /// Taken before the request is sent.
    pub start: Timestamp,
    /// Taken after the response is received.
    pub end: Timestamp,
}

/// An item of a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// The item's id.
    pub id: u64,
    /// The shard that holds it at the time of the request. Answers are checked by id alone.
    pub shard: ShardIndex,
}

/// A write and its outcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Write {
    /// Unique in the history.
    pub id: WriteId,
    /// The sender, which has one write in progress at a time.
    pub client_index: u32,
    /// The tenant. Generation changes ignore it and apply to all tenants.
    pub tenant: TenantIndex,
    /// Covers all attempts.
    pub interval: Interval,
    /// The request.
    pub change: Change,
    /// The response.
    pub outcome: Outcome,
}

/// What a write requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Stores [`Payload::new`] and [`crate::embed_item`] of the write's id under each key.
    Upsert {
        /// Distinct keys.
        keys: Vec<Key>,
        /// The generations whose vectors each item carries.
        generations: Vec<Generation>,
    },
    /// Changes the items that meet a condition, or their payloads.
    Edit(Edit),
    /// Deletes distinct keys.
    Delete(Vec<Key>),
    /// Deletes the items with this [`Payload::bucket`].
    DeleteBucket(u64),
    /// Spreads a new tenant over the shards that later keys name. It changes no item.
    DeclareTenant,
    /// Deletes all items of the tenant.
    DeleteTenant,
    /// Changes no item. Once it is acknowledged, no earlier write of the client can apply.
    Fence,
    /// Attaches vectors to items that still have the version, or the embedded field, that was read.
    Backfill {
        /// The generation of the vectors.
        generation: Generation,
        /// The items as they were read.
        sources: Vec<BackfillSource>,
    },
    /// Adds an inactive generation.
    AddGeneration(Generation),
    /// Makes a generation active.
    ActivateGeneration(Generation),
    /// Makes a generation inactive.
    DeactivateGeneration(Generation),
    /// Removes a generation and its vectors.
    DropGeneration(Generation),
}

/// The state of an item from which a backfill vector was computed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackfillSource {
    /// The item.
    pub key: Key,
    /// The version that was read.
    pub version: u64,
    /// The upsert whose content was embedded.
    pub write_id: WriteId,
    /// Whether the backfill names [`crate::Payload::write_id`] as the embedded field.
    #[serde(default)]
    pub names_embedded_field: bool,
}

/// What a client learned about its write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The write applied.
    Acknowledged {
        /// The token in the response.
        positions: Positions,
        /// Items upserted, edited, deleted or backfilled.
        affected_count: u64,
    },
    /// The write must never apply. The value is the error.
    Refused(String),
    /// The write may apply on any of its shards. The value is the last error.
    ///
    /// The checker takes it as applied exactly where a read returns one of its items. A client
    /// must therefore read the keys of such an upsert before it changes them again, and must retry
    /// any other write that changes items until it is acknowledged.
    Unknown(String),
}

impl Outcome {
    /// Returns whether the write is known to have applied on all its shards.
    pub fn is_acknowledged(&self) -> bool {
        matches!(self, Self::Acknowledged { .. })
    }
}

/// A read and its result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// The tenant.
    pub tenant: TenantIndex,
    /// The shards that must answer.
    pub shards: Vec<ShardIndex>,
    /// Set if only this node's replicas could answer.
    pub node_id: Option<u64>,
    /// The token in the request. The read is linearizable on other shards.
    pub token: Positions,
    /// The staleness bound on the shards that `token` covers.
    pub max_staleness_ms: u64,
    /// Covers all attempts.
    pub interval: Interval,
    /// The request.
    pub lookup: Lookup,
    /// The response or the error.
    pub result: Result<Answer, String>,
}

/// What a read requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lookup {
    /// The live items among distinct keys, with their vectors.
    Get(Vec<Key>),
    /// A page of items in id order.
    Scroll {
        /// The lowest id.
        start_id: u64,
        /// The greatest number of items.
        limit: u32,
        /// The items to list.
        filter: Filter,
    },
    /// The number of matching items.
    Count(Filter),
    /// The nearest items.
    Query(Query),
}

/// A similarity query.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// The generation of the query vector.
    pub generation: Generation,
    /// The argument of [`crate::embed_query`].
    pub seed: u32,
    /// The number of hits.
    pub k: u32,
    /// The items to search.
    pub filter: Filter,
    /// Whether the result must have recall 1.
    pub is_exact: bool,
}

/// A condition on items.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Filter {
    /// Every item.
    All,
    /// The items with this [`Payload::bucket`].
    Bucket(u64),
    /// The items without a vector of this generation.
    MissingGeneration(Generation),
}

/// The response to a read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The token in the response.
    pub positions: Positions,
    /// The items or hits, in the order of the response.
    pub items: Vec<Item>,
    /// For a scroll: the start of the next page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_id: Option<u64>,
    /// For a count: its result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
    /// For a query: the generation that the result names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub generation: Option<Generation>,
}

/// An item in a response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Item {
    /// The item's id.
    pub id: u64,
    /// The item's version.
    pub version: u64,
    /// The item's payload.
    pub payload: Payload,
    /// For a get: the item's vectors.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub vectors: BTreeMap<Generation, Vec<f32>>,
    /// For a query: the hit's score.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub score: Option<f32>,
}
