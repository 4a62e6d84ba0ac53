//! Transfers of nodes with a memory limit. All times are simulated.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use raftvec_resources::attach_guard;
use raftvec_snapshot::{BLOCK_BYTES, Repository, SimulatedFileSystem};
use raftvec_transfer::{BlockingExecutor, Donor, Fetcher, Progress};
use raftvec_transport::{Handler, MemoryNetwork, Service, TransportError};

use crate::fixture::*;

const DONOR_ADDRESS: &str = "donor";
const GROUP_COUNT: u64 = 4;
const MEMORY_LIMIT_BYTES: u64 = 256 << 20;
/// A 32nd of the limit, and the headers of the messages.
const MAX_RESPONSE_BYTES: usize = 8 * BLOCK_BYTES + 4096;
/// Much slower than the network, so that the blocks accumulate.
const SLOW_DISK: BlockingExecutor = BlockingExecutor::Delayed(Duration::from_millis(100));

/// Measures the summed length of a donor's responses that have not been dropped.
struct MeasuredDonor {
    donor: Donor,
    live_bytes: Arc<AtomicUsize>,
    peak_bytes: AtomicUsize,
    send_delay: Duration,
    /// Whether the donor's buffer ends with the call, as it does on a real network.
    copies_responses: bool,
}

struct LiveResponse(Arc<AtomicUsize>, usize);

impl Drop for LiveResponse {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

#[async_trait]
impl Handler for MeasuredDonor {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let response = self.donor.handle(request).await?;
        let length = response.len();
        let live_bytes = self.live_bytes.fetch_add(length, Relaxed) + length;
        self.peak_bytes.fetch_max(live_bytes, Relaxed);
        let response = attach_guard(response, LiveResponse(self.live_bytes.clone(), length));
        if length > 1024 {
            tokio::time::sleep(self.send_delay).await;
        }
        Ok(match self.copies_responses {
            true => Bytes::copy_from_slice(&response),
            false => response,
        })
    }
}

fn create_repository(group_id: u64) -> Repository {
    let disk = SimulatedFileSystem::new(0);
    Repository::open(disk, Path::new(DIRECTORY), CLUSTER_ID, group_id).unwrap()
}

/// Downloads all groups at once, each with `get_fetcher`, and returns the peak of the responses.
async fn measure_peak_bytes(
    donor: MeasuredDonor,
    network: &MemoryNetwork,
    get_fetcher: impl Fn() -> Fetcher,
) -> usize {
    let donor = Arc::new(donor);
    network.register_handler(DONOR_ADDRESS, Service::Transfer, donor.clone());
    let fetch_group = async |group_id| {
        let source = create_repository(group_id);
        let spec = FileSpec::new_required(group_id, 24 * BLOCK_BYTES);
        let manifest = save_snapshot(&source, 1, &[spec]);
        donor.donor.add_repository(source);
        let (repository, donors) = (create_repository(group_id), [DONOR_ADDRESS.to_owned()]);
        let (fetcher, progress) = (get_fetcher(), Progress::default());
        let snapshot = fetcher.fetch_snapshot(&repository, &donors, 0, &progress);
        let _snapshot = snapshot.await.unwrap();
        assert_eq!(list_unloadable_files(&repository, &manifest), []);
    };
    join_all((0..GROUP_COUNT).map(fetch_group)).await;
    donor.peak_bytes.load(Relaxed)
}

fn create_donor(memory_limit_bytes: u64) -> MeasuredDonor {
    MeasuredDonor {
        donor: Donor::new(BlockingExecutor::Inline).with_memory_limit(memory_limit_bytes),
        live_bytes: Arc::default(),
        peak_bytes: AtomicUsize::new(0),
        send_delay: Duration::from_millis(2),
        copies_responses: false,
    }
}

async fn measure_receiver_bytes(memory_limit_bytes: u64) -> usize {
    let network = MemoryNetwork::default();
    let fetcher = Fetcher::new(network.create_transport(RECEIVER_ADDRESS), SLOW_DISK)
        .with_memory_limit(memory_limit_bytes);
    measure_peak_bytes(create_donor(u64::MAX), &network, || fetcher.clone()).await
}

async fn measure_donor_bytes(memory_limit_bytes: u64) -> usize {
    let network = MemoryNetwork::default();
    let transport = network.create_transport(RECEIVER_ADDRESS);
    let donor = MeasuredDonor {
        send_delay: Duration::from_millis(100),
        copies_responses: true,
        ..create_donor(memory_limit_bytes)
    };
    let create_receiver = || Fetcher::new(transport.clone(), BlockingExecutor::Inline);
    measure_peak_bytes(donor, &network, create_receiver).await
}

async fn assert_peak_follows_limit(measure_bytes: impl AsyncFn(u64) -> usize) {
    let peak_bytes = [
        measure_bytes(1).await,
        measure_bytes(MEMORY_LIMIT_BYTES).await,
        measure_bytes(u64::MAX).await,
    ];
    assert!(
        peak_bytes[1] <= MAX_RESPONSE_BYTES && MAX_RESPONSE_BYTES < peak_bytes[2],
        "peak_bytes={peak_bytes:?}"
    );
    assert!(peak_bytes[0] < peak_bytes[1], "peak_bytes={peak_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn unwritten_blocks_of_all_downloads_fit_in_a_share_of_the_memory_limit() {
    assert_peak_follows_limit(measure_receiver_bytes).await;
}

#[tokio::test(start_paused = true)]
async fn unsent_blocks_for_all_receivers_fit_in_a_share_of_the_memory_limit() {
    assert_peak_follows_limit(measure_donor_bytes).await;
}
