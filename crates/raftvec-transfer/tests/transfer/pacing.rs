//! Receivers behind one simulated link with an unbounded FIFO queue. All times are simulated.

use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use raftvec_snapshot::{BLOCK_BYTES, SimulatedFileSystem};
use raftvec_transfer::{BlockingExecutor, Donor, Fetcher, Progress};
use raftvec_transport::{Handler, Service, Transport, TransportError};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use crate::fixture::*;

const MILLISECOND: Duration = Duration::from_millis(1);
/// The first receivers find an idle link, and keep a larger share for about this long.
const CONVERGENCE_TIME: Duration = Duration::from_secs(1);
/// A receiver backs off for this long before it attributes a delay to distance.
const LONG_PATH_DETECTION_TIME: Duration = Duration::from_secs(2);
/// In every second, for how long a node with jitter is overloaded.
const BUSY_PERIOD_MS: u32 = 200;
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(80);
const FILE_BYTES: usize = 4 * BLOCK_BYTES;

#[derive(Clone, Copy)]
struct Conditions {
    link_bytes_per_s: f64,
    round_trip: Duration,
    /// The share of the calls that a busy CPU delays by 30 ms.
    stall_probability: f64,
    /// Each call takes up to this much longer, and [`BUSY_PERIOD_MS`] adds twice this.
    jitter: Duration,
    /// For this long from the start, each call waits up to [`MAX_SCHEDULING_DELAY`] for a core.
    oversubscribed_duration: Duration,
    donor_executor: BlockingExecutor,
    file_count: usize,
}

const GIGABIT: Conditions = Conditions {
    link_bytes_per_s: 125e6,
    round_trip: Duration::ZERO,
    stall_probability: 0.0,
    jitter: Duration::ZERO,
    oversubscribed_duration: Duration::ZERO,
    donor_executor: BlockingExecutor::Inline,
    file_count: 3,
};

/// Every address reaches the same snapshot through this link.
struct SharedLink {
    conditions: Conditions,
    donor: Donor,
    start_time: Instant,
    busy_until: Mutex<Instant>,
    queueing_delays: Mutex<Vec<Duration>>,
    random: Mutex<Xoshiro256PlusPlus>,
}

#[async_trait]
impl Transport for SharedLink {
    async fn call(
        &self,
        _address: &str,
        _service: Service,
        request: Bytes,
        _timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        let response = self.donor.handle(request).await?;
        sleep_until(self.compute_arrival_time(response.len())).await;
        Ok(response)
    }
}

impl SharedLink {
    fn new(conditions: Conditions) -> Arc<Self> {
        let repository = Storage::open(SimulatedFileSystem::new(0)).repository;
        let specs =
            (0..conditions.file_count as u64).map(|seed| FileSpec::new_required(seed, FILE_BYTES));
        save_snapshot(&repository, 1, &Vec::from_iter(specs));
        let donor = Donor::new(conditions.donor_executor);
        donor.add_repository(repository);
        Arc::new(Self {
            conditions,
            donor,
            start_time: Instant::now(),
            busy_until: Mutex::new(Instant::now()),
            queueing_delays: Mutex::default(),
            random: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(1)),
        })
    }

    fn compute_arrival_time(&self, byte_count: usize) -> Instant {
        let (now, mut busy_until) = (Instant::now(), self.busy_until.lock());
        self.queueing_delays.lock().push(*busy_until - now);
        *busy_until = now.max(*busy_until)
            + Duration::from_secs_f64(byte_count as f64 / self.conditions.link_bytes_per_s);
        let is_stalled = self
            .random
            .lock()
            .random_bool(self.conditions.stall_probability);
        *busy_until
            + self.conditions.round_trip
            + 30 * MILLISECOND * u32::from(is_stalled)
            + self.sample_jitter()
            + self.sample_scheduling_delay()
    }

    fn sample_scheduling_delay(&self) -> Duration {
        if self.start_time.elapsed() >= self.conditions.oversubscribed_duration {
            return Duration::ZERO;
        }
        MAX_SCHEDULING_DELAY.mul_f64(self.random.lock().random())
    }

    fn sample_jitter(&self) -> Duration {
        let jitter = self.conditions.jitter;
        if jitter.is_zero() {
            return jitter;
        }
        let is_busy = self.start_time.elapsed().subsec_millis() >= 1000 - BUSY_PERIOD_MS;
        jitter.mul_f64(self.random.lock().random()) + 2 * jitter * u32::from(is_busy)
    }

    fn create_fetcher(self: &Arc<Self>) -> Fetcher {
        Fetcher::new(self.clone(), BlockingExecutor::Inline)
    }

    /// Returns the share of the link that `snapshot_count` snapshots in `duration` amount to.
    fn compute_utilization(&self, snapshot_count: usize, duration: Duration) -> f64 {
        (snapshot_count * self.conditions.file_count * FILE_BYTES) as f64
            / (self.conditions.link_bytes_per_s * duration.as_secs_f64())
    }

    fn get_queueing_delay_p99(&self) -> Duration {
        let mut delays = self.queueing_delays.lock();
        delays.sort_unstable();
        delays[delays.len() * 99 / 100]
    }
}

/// Fetches the snapshot to an empty disk and returns the duration.
async fn measure_fetch(fetcher: Fetcher, donor_count: usize) -> Duration {
    let repository = open_repository(SimulatedFileSystem::new(0), Path::new(DIRECTORY));
    let donors = Vec::from_iter((0..donor_count).map(|index| format!("donor-{index}")));
    let (start, progress) = (Instant::now(), Progress::default());
    let snapshot = fetcher
        .fetch_snapshot(&repository, &donors, 0, &progress)
        .await
        .unwrap();
    assert_eq!(list_unloadable_files(&repository, snapshot.manifest()), []);
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn sixteen_staggered_receivers_share_the_link_and_keep_its_queue_short() {
    for link_bytes_per_s in [12.5e6, 31.25e6, 125e6] {
        let link = SharedLink::new(Conditions {
            link_bytes_per_s,
            ..GIGABIT
        });
        let start = Instant::now();
        let fetch_after_delay = async |index| {
            sleep(10 * MILLISECOND * index).await;
            measure_fetch(link.create_fetcher(), 2).await
        };
        let durations = join_all((0..16).map(fetch_after_delay)).await;

        let utilization = link.compute_utilization(16, start.elapsed());
        let delay_p99 = link.get_queueing_delay_p99();
        println!("utilization={utilization:.3} delay_p99={delay_p99:?} durations={durations:?}");
        assert!(utilization > 0.9);
        assert!(delay_p99 < 25 * MILLISECOND);
        assert!(
            durations
                .iter()
                .all(|&duration| duration + CONVERGENCE_TIME > start.elapsed() * 2 / 3)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn shard_with_one_healthy_replica_overtakes_those_on_other_nodes() {
    let link = SharedLink::new(Conditions {
        link_bytes_per_s: 31.25e6,
        ..GIGABIT
    });
    let normal_fetches = join_all((0..7).map(|_| measure_fetch(link.create_fetcher(), 2)));
    let (normal, urgent) = tokio::join!(normal_fetches, measure_fetch(link.create_fetcher(), 1));
    assert!(
        normal.iter().all(|&duration| duration > urgent * 3 / 2),
        "{urgent:?} {normal:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn shard_with_one_healthy_replica_overtakes_those_on_its_node() {
    let fetcher = SharedLink::new(GIGABIT).create_fetcher();
    let normal_fetches = join_all((0..7).map(|_| measure_fetch(fetcher.clone(), 2)));
    let (normal, urgent) = tokio::join!(normal_fetches, measure_fetch(fetcher.clone(), 1));
    assert!(
        normal.iter().all(|&duration| duration > urgent * 3 / 2),
        "{urgent:?} {normal:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn disk_cpu_and_propagation_delays_are_not_taken_for_queueing() {
    let base = Conditions {
        link_bytes_per_s: 12.5e6,
        file_count: 24,
        ..GIGABIT
    };
    let donor_executor = BlockingExecutor::Delayed(25 * MILLISECOND);
    for (name, conditions) in [
        (
            "disk",
            Conditions {
                donor_executor,
                ..base
            },
        ),
        (
            "cpu",
            Conditions {
                stall_probability: 0.3,
                ..base
            },
        ),
        (
            "propagation",
            Conditions {
                round_trip: 80 * MILLISECOND,
                ..base
            },
        ),
    ] {
        let link = SharedLink::new(conditions);
        let duration = measure_fetch(link.create_fetcher(), 2).await;
        let detection_time = LONG_PATH_DETECTION_TIME * u32::from(!conditions.round_trip.is_zero());
        let utilization = link.compute_utilization(1, duration - detection_time);
        println!(
            "delay={name} utilization={utilization:.3} delay_p99={:?}",
            link.get_queueing_delay_p99()
        );
        assert!(utilization > 0.75);
    }
}

#[tokio::test(start_paused = true)]
async fn jitter_and_busy_periods_leave_a_fast_link_utilized() {
    let link = SharedLink::new(Conditions {
        round_trip: 3 * MILLISECOND,
        jitter: 8 * MILLISECOND,
        stall_probability: 0.02,
        file_count: 64,
        ..GIGABIT
    });
    let utilization = link.compute_utilization(1, measure_fetch(link.create_fetcher(), 2).await);
    println!(
        "jitter utilization={utilization:.3} delay_p99={:?}",
        link.get_queueing_delay_p99()
    );
    assert!(utilization > 0.7);
    assert!(link.get_queueing_delay_p99() < 25 * MILLISECOND);
}

#[tokio::test(start_paused = true)]
async fn download_makes_progress_on_oversubscribed_cores() {
    let link = SharedLink::new(Conditions {
        oversubscribed_duration: Duration::MAX,
        file_count: 8,
        ..GIGABIT
    });
    let duration = measure_fetch(link.create_fetcher(), 2).await;
    let bytes_per_s = link.compute_utilization(1, duration) * GIGABIT.link_bytes_per_s;
    println!("oversubscribed bytes_per_s={bytes_per_s:.0}");
    assert!(bytes_per_s > 2e6);
}

#[tokio::test(start_paused = true)]
async fn queue_is_short_again_after_the_cores_were_oversubscribed() {
    let oversubscribed_duration = Duration::from_secs(3);
    let link = SharedLink::new(Conditions {
        link_bytes_per_s: 12.5e6,
        oversubscribed_duration,
        file_count: 2,
        ..GIGABIT
    });
    let fetches = join_all((0..16).map(|_| measure_fetch(link.create_fetcher(), 2)));
    let discard_early_delays = async {
        sleep(oversubscribed_duration + 4 * CONVERGENCE_TIME).await;
        link.queueing_delays.lock().clear();
    };
    tokio::join!(fetches, discard_early_delays);
    let delay_p99 = link.get_queueing_delay_p99();
    assert!(delay_p99 < 25 * MILLISECOND, "delay_p99={delay_p99:?}");
}

#[tokio::test(start_paused = true)]
async fn rate_limit_applies_to_the_sum_of_all_downloads() {
    let link = SharedLink::new(GIGABIT);
    let fetcher = link
        .create_fetcher()
        .with_rate_limit(NonZeroU64::new(12_500_000));
    let start = Instant::now();
    join_all((0..3).map(|_| measure_fetch(fetcher.clone(), 2))).await;
    let utilization = link.compute_utilization(3, start.elapsed());
    assert!(
        (0.09..0.102).contains(&utilization),
        "utilization={utilization}"
    );
}

#[tokio::test(start_paused = true)]
async fn transfer_for_a_group_that_the_peer_lacks_does_not_freeze_the_shared_window() {
    let link = SharedLink::new(GIGABIT);
    let fetcher = link.create_fetcher();
    let _prober = fetcher.start_upload_pacer("donor-0", CLUSTER_ID, GROUP_ID + 1);
    let utilization = link.compute_utilization(1, measure_fetch(fetcher, 1).await);
    assert!(utilization > 0.5, "utilization={utilization}");
}
