//! Pacing of bulk data that this node pushes, such as the log entries that a follower has missed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tokio_util::task::AbortOnDropHandle;

use crate::pacer::{Pacer, PeerPath, Reservation};
use crate::protocol::DonorClient;
use crate::window::Priority;

/// Admits data for one peer. A round trip includes the queues of both directions, so the window is
/// controlled as that of a download is.
pub struct UploadPacer {
    path: Arc<PeerPath>,
    _probes: AbortOnDropHandle<()>,
}

impl UploadPacer {
    pub(crate) fn start(client: DonorClient) -> Self {
        let path = client.path.clone();
        let probes = tokio::spawn(async move { client.run_probes().await });
        Self {
            path,
            _probes: AbortOnDropHandle::new(probes),
        }
    }

    /// Paces calls outside the peer protocol, such as those of a backup. `send_ping` must use its
    /// own connection to `address`, and return whether the peer answered.
    pub fn with_probe<F: Future<Output = bool> + Send>(
        address: String,
        send_ping: impl Fn() -> F + Send + 'static,
    ) -> Self {
        let path = Pacer::new(None).get_path(&address);
        let probed_path = path.clone();
        let probes = tokio::spawn(async move { probed_path.run_probes(&address, send_ping).await });
        Self {
            path,
            _probes: AbortOnDropHandle::new(probes),
        }
    }

    /// Waits until a message with a size in `bytes` may be sent. Drop the result when its response
    /// arrives. This is cancel-safe.
    pub async fn reserve_bytes(&self, bytes: RangeInclusive<usize>) -> Reservation {
        let admission = self.path.wait_for_admission(Priority::Normal).await;
        admission.reserve_bytes(bytes).await
    }
}
