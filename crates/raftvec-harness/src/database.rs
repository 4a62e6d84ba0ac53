//! The interface to the system under test.

use anyhow::Result;
use async_trait::async_trait;
use raftvec_synthetic::Neighbor;

use crate::{Payload, QueryParameters};

/// An item.
#[derive(Clone, Debug)]
pub struct Row {
    /// Unique within a tenant.
    pub id: u64,
    /// One for each generation of the dataset, in that order.
    pub vectors: Vec<Vec<f32>>,
    /// Present if the dataset has payloads.
    pub payload: Option<Payload>,
}

/// Why a write was not acknowledged.
#[derive(Clone, Debug)]
pub struct WriteError {
    /// The database promises that the write never applies. Otherwise it may apply at any time.
    pub is_refusal: bool,
    /// The database's explanation.
    pub message: String,
}

/// A query for the nearest rows by cosine.
#[derive(Clone, Debug)]
pub struct QueryRequest {
    /// Index of the tenant.
    pub tenant: u32,
    /// Index into the dataset's generations.
    pub generation_index: usize,
    /// Of unit length.
    pub vector: Vec<f32>,
    /// The number of neighbors, the filter and the projection.
    pub parameters: QueryParameters,
    /// With the token, the answer must reflect the session's acknowledged writes. Without, it
    /// must reflect all acknowledged writes.
    pub uses_token: bool,
    /// The only replica that may answer. `None` leaves the choice to the client.
    pub replica_index: Option<usize>,
}

/// The response to a query.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// Nearest first.
    pub hits: Vec<Neighbor>,
    /// The [`crate::hash_payload`] of each returned payload.
    pub payload_hashes: Vec<u32>,
}

/// What a replica reports about itself.
#[derive(Clone, Debug, Default)]
pub struct ReplicaState {
    /// `None` once the replica holds a durable, complete copy and may vote.
    pub waiting_for: Option<String>,
    /// Whether writes depend on this replica in particular.
    pub is_leader: bool,
    /// Live rows of all tenants.
    pub row_count: u64,
    /// Vectors that wait for indexing.
    pub unindexed_count: u64,
    /// Snapshot bytes received since the process started.
    pub transferred_bytes: u64,
}

/// One session on a collection with one shard. On a local cluster, replica `i` is on node `i`.
#[async_trait]
pub trait Database: Send + Sync {
    /// Returns the number of replicas of the shard.
    fn get_replica_count(&self) -> usize;
    /// Returns a session whose token covers the writes acknowledged so far, and no later ones.
    fn fork_session(&self) -> Box<dyn Database>;
    /// Returns this session on new connections, which the runtime of their first caller drives.
    /// Returns `None` if the existing connections can saturate the database.
    fn reconnect_session(&self) -> Result<Option<Box<dyn Database>>> {
        Ok(None)
    }
    /// Inserts or replaces `rows`.
    async fn upsert_rows(&self, tenant: u32, rows: Vec<Row>) -> Result<(), WriteError>;
    /// Deletes the rows with `ids`.
    async fn delete_rows(&self, tenant: u32, ids: &[u64]) -> Result<(), WriteError>;
    /// Answers a query.
    async fn find_neighbors(&self, request: QueryRequest) -> Result<Answer>;
    /// Returns one replica's live rows among `ids`, with all of the session's writes applied.
    async fn get_rows(&self, replica_index: usize, tenant: u32, ids: &[u64]) -> Result<Vec<Row>>;
    /// Counts one replica's live rows, with all of the session's writes applied.
    async fn count_rows(&self, replica_index: usize, tenant: u32) -> Result<u64>;
    /// Asks a replica for its state.
    async fn get_replica_state(&self, replica_index: usize) -> Result<ReplicaState>;
    /// Does what an operator must do once a stopped replica's disk is lost.
    async fn report_disk_loss(&self, _replica_index: usize) -> Result<()> {
        Ok(())
    }
    /// Does what an operator must do once a replica's process has been started again.
    async fn request_recovery(&self, _replica_index: usize) -> Result<()> {
        Ok(())
    }
    /// Saves a snapshot of one replica, and returns when it is complete.
    async fn save_snapshot(&self, replica_index: usize) -> Result<()>;
    /// Returns the server arguments that turn off periodic snapshots.
    fn list_manual_snapshot_arguments(&self) -> Vec<String> {
        Vec::new()
    }
    /// Deletes the collection.
    async fn delete_collection(&self) -> Result<()>;
}
