//! Compares a fixed transfer rate with pacing by queueing delay. See README.md.

use std::num::NonZeroU64;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use raftvec_snapshot::{Manifest, Repository, SimulatedFileSystem, SnapshotContents, SnapshotFile};
use raftvec_transfer::{BlockingExecutor, Donor, Fetcher, Progress};
use raftvec_transport::{Handler, Service, Transport, TransportError};
use tokio::time::{Instant, sleep, sleep_until};

const FILE_COUNT: u8 = 12;
const FILE_BYTES: usize = 4 << 20;
const BYTES_PER_MBIT: u64 = 125_000;

#[derive(Clone, Copy, Debug)]
enum Pacing {
    Adaptive,
    FixedRate { node_mbit_s: u64 },
}

/// A link with an unbounded FIFO queue, on tokio's paused clock.
struct Link {
    pacing: Pacing,
    bytes_per_s: f64,
    donor: Arc<Donor>,
    busy_until: Mutex<Instant>,
}

#[async_trait]
impl Transport for Link {
    /// At a fixed rate, pings bypass the queue, so only the rate limit restrains the receiver.
    async fn call(
        &self,
        address: &str,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        match self.pacing {
            Pacing::Adaptive => self.call_bulk(address, service, request, timeout).await,
            Pacing::FixedRate { .. } => self.donor.handle(request).await,
        }
    }

    async fn call_bulk(
        &self,
        _address: &str,
        _service: Service,
        request: Bytes,
        _timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        let response = self.donor.handle(request).await?;
        sleep_until(self.enqueue_bytes(response.len())).await;
        Ok(response)
    }
}

impl Link {
    /// Returns the time of arrival.
    fn enqueue_bytes(&self, byte_count: usize) -> Instant {
        let mut busy_until = self.busy_until.lock().unwrap();
        *busy_until = Instant::now().max(*busy_until)
            + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s);
        *busy_until
    }

    async fn sample_delays(&self, delays: &mut Vec<Duration>) {
        loop {
            delays.push(self.enqueue_bytes(0) - Instant::now());
            sleep(Duration::from_millis(1)).await;
        }
    }

    async fn fetch_snapshot(self: Arc<Self>) -> Result<()> {
        let rate_limit = match self.pacing {
            Pacing::Adaptive => None,
            Pacing::FixedRate { node_mbit_s } => NonZeroU64::new(node_mbit_s * BYTES_PER_MBIT),
        };
        let donors = ["first", "second"].map(String::from);
        Fetcher::new(self, BlockingExecutor::Inline)
            .with_rate_limit(rate_limit)
            .fetch_snapshot(&create_repository()?, &donors, 0, &Progress::default())
            .await?;
        Ok(())
    }
}

fn create_repository() -> Result<Repository> {
    Ok(Repository::open(
        SimulatedFileSystem::new(0),
        Path::new("/snapshots"),
        1,
        1,
    )?)
}

fn create_donor() -> Result<Arc<Donor>> {
    let repository = create_repository()?;
    let handles = (0..FILE_COUNT).map(|value| repository.write_file(&[&vec![value; FILE_BYTES]]));
    let handles = handles.collect::<Result<Vec<_>, _>>()?;
    let files = handles.iter().map(|handle| SnapshotFile {
        file: handle.file_ref(),
        is_derived: false,
    });
    repository.publish(Manifest {
        cluster_id: repository.cluster_id(),
        group_id: repository.group_id(),
        last_applied_index: 1,
        raft_state: Bytes::new(),
        contents: SnapshotContents {
            files: files.collect(),
            ..SnapshotContents::default()
        },
    })?;
    let donor = Arc::new(Donor::new(BlockingExecutor::Inline));
    donor.add_repository(repository);
    Ok(donor)
}

/// Returns the utilization and the p99 of the queueing delay.
async fn measure_transfers(link: Arc<Link>, receiver_count: usize) -> Result<(f64, Duration)> {
    let (start, mut delays) = (Instant::now(), Vec::new());
    let fetches = try_join_all((0..receiver_count).map(|_| link.clone().fetch_snapshot()));
    tokio::select! {
        biased;
        () = link.sample_delays(&mut delays) => {}
        result = fetches => drop(result?),
    }
    delays.sort_unstable();
    let byte_count = receiver_count * usize::from(FILE_COUNT) * FILE_BYTES;
    let utilization = byte_count as f64 / (link.bytes_per_s * start.elapsed().as_secs_f64());
    Ok((utilization, delays[delays.len() * 99 / 100]))
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let donor = create_donor()?;
    // The fixed rates give 16 receivers 90% of the slow and of the fast link.
    let fixed_rates = [14, 56].map(|node_mbit_s| Pacing::FixedRate { node_mbit_s });
    for (link_mbit_s, receiver_count) in [(250, 16), (1_000, 16), (1_000, 1)] {
        for pacing in fixed_rates.into_iter().chain([Pacing::Adaptive]) {
            let link = Arc::new(Link {
                pacing,
                bytes_per_s: (link_mbit_s * BYTES_PER_MBIT) as f64,
                donor: donor.clone(),
                busy_until: Mutex::new(Instant::now()),
            });
            let (utilization, delay_p99) = measure_transfers(link, receiver_count).await?;
            println!(
                "link_mbit_s={link_mbit_s} receiver_count={receiver_count} pacing={pacing:?} \
                 utilization={utilization:.2} delay_p99={delay_p99:.0?}"
            );
        }
    }
    Ok(())
}
