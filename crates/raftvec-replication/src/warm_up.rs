//! Keeps a cold replica from taking reads that it could not answer in time. See journal 1940.
//!
//! Reads of a cold state cost about twice as much, and slow the loading that would end that. A replica
//! whose peers are busy therefore loads first. One whose peers are idle or do not serve answers at once.

use std::future::ready;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use raftvec_api::CLUSTER_VERSION_4;
use tokio::time::sleep;

use crate::group::Group;
use crate::protocol::RaftRequest;

/// The additional CPU time of a read whose vectors are in files.
const COLD_READ_COST: Duration = Duration::from_micros(400);
/// Above this fraction of the cores, cold reads and the loading together make reads late.
const MAX_COLD_UTILIZATION: f32 = 1.0 / 3.0;
/// With a slow disk, the peers need even a cold replica after this time.
const MAX_WARM_UP_DURATION: Duration = Duration::from_secs(10);
const STATE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Also the timeout of a request.
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) fn estimate_cold_utilization(cpu_fraction: f32, reads_per_core_s: f32) -> f32 {
    cpu_fraction + reads_per_core_s * COLD_READ_COST.as_secs_f32()
}

struct ClearOnDrop<'a>(&'a AtomicBool);

impl Drop for ClearOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

impl Group {
    pub fn get_cold_utilization(&self) -> Option<f32> {
        (self.gate.is_serving()).then(|| *self.services.cold_utilization.lock())
    }

    /// Waits while the state is cold and a busy peer serves, for at most [`MAX_WARM_UP_DURATION`].
    pub async fn wait_until_warm(&self) {
        if !self.state_machine.is_cold() || self.host.cluster_version.get() < CLUSTER_VERSION_4 {
            return;
        }
        let _guard = ClearOnDrop(&self.is_warming);
        let poll_state = async {
            while self.state_machine.is_cold() {
                sleep(STATE_POLL_INTERVAL).await;
            }
        };
        let poll_peers = async {
            while self.fetch_cold_utilization().await > Some(MAX_COLD_UTILIZATION) {
                self.is_warming.store(true, Ordering::Relaxed);
                sleep(PEER_POLL_INTERVAL).await;
            }
        };
        let wait = async {
            tokio::select! {
                biased;
                () = poll_state => {}
                () = poll_peers => {}
                () = sleep(MAX_WARM_UP_DURATION) => {}
            }
        };
        self.time_recovery_step("warm_up", wait).await;
    }

    /// Returns the first response of a serving peer, so that a silent peer causes no delay.
    async fn fetch_cold_utilization(&self) -> Option<f32> {
        let requests = (self.list_peers().into_iter())
            .map(|peer| self.call_peer(peer, RaftRequest::GetColdUtilization, PEER_POLL_INTERVAL));
        let responses = FuturesUnordered::from_iter(requests);
        let mut utilizations = responses.filter_map(|response| ready(response.ok().flatten()));
        utilizations.next().await
    }
}
