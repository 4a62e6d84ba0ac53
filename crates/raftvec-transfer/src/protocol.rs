//! The messages of [`Service::Transfer`], and the receiver's side of each call.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raftvec_snapshot::{Block, FileRef, Manifest};
use raftvec_transport::{
    Service, Transport, TransportError, decode_message, deserialize_or_default, encode_message,
};
use serde::{Deserialize, Serialize};

use crate::pacer::PeerPath;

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
    /// See [`crate::Fetcher::with_optional_copy`]. Releases before 0.3.0 neither send nor read it.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub is_optional: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Operation {
    /// The response is `()`.
    Ping,
    /// The response is `Option<Offer>`.
    GetOffer(OfferRequest),
    /// The response is `Option<Block>`.
    ReadBlock { file: FileRef, block_index: u64 },
    /// The response is `Option<Block>`, with only the bytes in `range` of the block.
    ReadBlockPart {
        file: FileRef,
        block_index: u64,
        range: Range<usize>,
    },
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
    /// See [`crate::Donor::set_read_load`]. Releases before 0.4.0 neither send nor read it.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub read_cpu_cores: f32,
}

/// Calls one donor about one Raft group.
#[derive(Clone)]
pub(crate) struct DonorClient {
    pub transport: Arc<dyn Transport>,
    pub address: String,
    pub path: Arc<PeerPath>,
    pub cluster_id: u128,
    pub group_id: u64,
    pub leased_snapshot: Option<SnapshotId>,
    pub is_optional: bool,
}

impl DonorClient {
    pub async fn send_ping(&self) -> Result<(), TransportError> {
        decode_message(&self.send_request(Operation::Ping).await?)
    }

    /// Adapts the path's window to the round-trip time of pings, until the future is dropped.
    pub async fn run_probes(&self) {
        // The peer may lack this client's group and still serve the others on this path.
        let send_ping = || async {
            let result = self.send_ping().await;
            matches!(result, Ok(()) | Err(TransportError::Rejected(_)))
        };
        self.path.run_probes(&self.address, send_ping).await;
    }

    pub async fn get_offer(&self, request: OfferRequest) -> Result<Option<Offer>, TransportError> {
        decode_message(&self.send_request(Operation::GetOffer(request)).await?)
    }

    /// Reads `range` of a block. Returns `None` if the donor has no intact copy of the file.
    pub async fn read_block(
        &self,
        file: FileRef,
        block_index: u64,
        range: Range<usize>,
    ) -> Result<Option<Block>, TransportError> {
        let operation = if range.len() == file.get_block_length(block_index) {
            Operation::ReadBlock { file, block_index }
        } else {
            Operation::ReadBlockPart {
                file,
                block_index,
                range,
            }
        };
        let response = self.send_request(operation).await?;
        // Decoding a `Block` would copy its data.
        let fields: Option<(_, &[u8])> = decode_message(&response)?;
        Ok(fields.map(|(checksum, data)| Block {
            checksum,
            data: response.slice_ref(data),
        }))
    }

    async fn send_request(&self, operation: Operation) -> Result<Bytes, TransportError> {
        let is_ping = matches!(operation, Operation::Ping);
        let request = encode_message(&Request {
            cluster_id: self.cluster_id,
            group_id: self.group_id,
            leased_snapshot: self.leased_snapshot,
            operation,
            is_optional: self.is_optional,
        });
        let (transport, address) = (&self.transport, &self.address);
        let call = if is_ping {
            transport.call(address, Service::Transfer, request, PING_TIMEOUT)
        } else {
            transport.call_bulk(address, Service::Transfer, request, DATA_TIMEOUT)
        };
        call.await.inspect_err(|error| {
            tracing::debug!(donor = address, group_id = self.group_id, %error, "transfer request failed");
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offers_are_exchanged_with_release_0_3() {
        let manifest = Manifest {
            cluster_id: 1,
            group_id: 2,
            last_applied_index: 3,
            raft_state: Bytes::from_static(b"membership"),
            contents: Default::default(),
        };
        let old_offer = Some((SnapshotId::compute(&manifest), manifest.clone()));
        let offer: Option<Offer> = decode_message(&encode_message(&old_offer)).unwrap();
        let offer = offer.unwrap();
        assert_eq!((&offer.manifest, offer.read_cpu_cores), (&manifest, 0.0));

        let read_cpu_cores = 0.5;
        let message = encode_message(&Some(Offer {
            read_cpu_cores,
            ..offer
        }));
        assert_eq!(decode_message(&message), Ok(old_offer));
    }
}
