//! The messages of [`Service::Transfer`], and the receiver's side of each call.

use std::sync::Arc;
use std::time::Duration;

use raftvec_snapshot::{Block, FileRef, Manifest};
use raftvec_transport::{Service, Transport, TransportError, decode_message, encode_message};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// Timeout of a call whose response holds a manifest or a block.
const DATA_TIMEOUT: Duration = Duration::from_secs(10);

/// Hash of a manifest. Two snapshots at one log index can differ in their derived files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SnapshotId(u128);

impl SnapshotId {
    pub fn compute(manifest: &Manifest) -> Self {
        Self(FileRef::compute(&[&encode_message(manifest)]).hash)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    pub cluster_id: u128,
    pub group_id: u64,
    /// The offered snapshot whose lease this request renews.
    pub leased_snapshot: Option<SnapshotId>,
    pub operation: Operation,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Operation {
    /// The response is `()`.
    Ping,
    /// The response is `Option<Offer>`.
    GetOffer(OfferRequest),
    /// The response is `Option<Block>`.
    ReadBlock { file: FileRef, block_index: u64 },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OfferRequest {
    /// A partly downloaded snapshot, which the donor offers instead of its newest if it can.
    pub resumed_snapshot: Option<SnapshotId>,
}

/// A complete snapshot that the donor has leased.
#[derive(Serialize, Deserialize)]
pub(crate) struct Offer {
    pub snapshot_id: SnapshotId,
    pub manifest: Manifest,
}

/// Calls one donor about one Raft group.
#[derive(Clone)]
pub(crate) struct DonorClient {
    pub transport: Arc<dyn Transport>,
    pub address: String,
    pub cluster_id: u128,
    pub group_id: u64,
    pub leased_snapshot: Option<SnapshotId>,
}

impl DonorClient {
    pub async fn send_ping(&self) -> Result<(), TransportError> {
        self.send_request(Operation::Ping, PING_TIMEOUT).await
    }

    pub async fn get_offer(&self, request: OfferRequest) -> Result<Option<Offer>, TransportError> {
        self.send_request(Operation::GetOffer(request), DATA_TIMEOUT)
            .await
    }

    /// Returns `None` if the donor has no intact copy of the file.
    pub async fn read_block(
        &self,
        file: FileRef,
        block_index: u64,
    ) -> Result<Option<Block>, TransportError> {
        self.send_request(Operation::ReadBlock { file, block_index }, DATA_TIMEOUT)
            .await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        operation: Operation,
        timeout: Duration,
    ) -> Result<T, TransportError> {
        let request = encode_message(&Request {
            cluster_id: self.cluster_id,
            group_id: self.group_id,
            leased_snapshot: self.leased_snapshot,
            operation,
        });
        let call = self
            .transport
            .call(&self.address, Service::Transfer, request, timeout);
        call.await.and_then(|response| decode_message(&response)).inspect_err(|error| {
            tracing::debug!(donor = self.address, group_id = self.group_id, %error, "transfer request failed");
        })
    }
}
