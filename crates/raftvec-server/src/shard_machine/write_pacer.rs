//! Delays a leader's writes to the rate that its voters admit. See journal/1640-write-admission.md.

use std::sync::OnceLock;
use std::time::Duration;

use raftvec_api::{Error, Result};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::scheduler::wait_queue::WaitQueue;

/// Writes pay in turns of this cost, so a small one never waits for the whole of a large one.
const QUANTUM_BYTES: u64 = 32 << 10;
/// A shard may use the rate that it left unused for this long.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// A tenant's new writes are refused once its oldest has waited for a quarter of this.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(16);
/// The oldest bulk write is admitted after this long, so that one of any size makes progress.
const MAX_BULK_TURN: Duration = Duration::from_secs(2);
/// Tenants wait in separate queues, by hash.
const QUEUE_COUNT: usize = 64;

/// What the admission of a write depends on.
#[derive(Clone, Copy, Debug)]
pub struct WriteLoad {
    pub cost_bytes: u64,
    pub tenant_hash: u64,
    /// A shard's bulk writes together get the share of one tenant's other writes.
    pub is_bulk: bool,
}

pub struct WritePacer {
    /// When the rate will have paid for the admitted quanta.
    paid_time: Mutex<Instant>,
    bulk_turn: Mutex<()>,
    /// For ordinary and for bulk writes. Most replicas never need them.
    queues: OnceLock<Vec<[WaitQueue; 2]>>,
}

impl Default for WritePacer {
    fn default() -> Self {
        Self {
            paid_time: Instant::now().into(),
            bulk_turn: Mutex::default(),
            queues: OnceLock::new(),
        }
    }
}

impl WritePacer {
    /// Waits until `load` may be proposed. `get_max_rate` returns bytes per second, or `u64::MAX`.
    pub async fn admit_write(&self, load: WriteLoad, get_max_rate: impl Fn() -> u64) -> Result<()> {
        if get_max_rate() == u64::MAX {
            return Ok(());
        }
        let queues = self.queues.get_or_init(|| {
            Vec::from_iter((0..QUEUE_COUNT).map(|_| [QUEUE_TIMEOUT; 2].map(WaitQueue::new)))
        });
        let admission = async {
            let payment = self.pay_cost(load.cost_bytes, &get_max_rate);
            if !load.is_bulk {
                return payment.await;
            }
            let _turn = self.bulk_turn.lock().await;
            _ = timeout(MAX_BULK_TURN, payment).await;
        };
        let queue = &queues[load.tenant_hash as usize % QUEUE_COUNT][usize::from(load.is_bulk)];
        queue.wait_for(admission).await.ok_or_else(|| {
            Error::overloaded(format!(
                "queries, index maintenance or a move limit the shard's writes to {} bytes/s",
                get_max_rate()
            ))
        })
    }

    async fn pay_cost(&self, mut cost_bytes: u64, get_max_rate: impl Fn() -> u64) {
        while cost_bytes > 0 {
            let quantum_bytes = cost_bytes.min(QUANTUM_BYTES);
            cost_bytes -= quantum_bytes;
            let mut paid_time = self.paid_time.lock().await;
            if *paid_time > Instant::now() {
                sleep_until(*paid_time).await;
            }
            let duration_s = quantum_bytes as f64 / get_max_rate().max(QUANTUM_BYTES) as f64;
            *paid_time = (*paid_time).max(Instant::now() - BURST_DURATION)
                + Duration::from_secs_f64(duration_s);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, try_join_all};
    use raftvec_api::ErrorCode;
    use tokio::time::sleep;

    use super::*;

    const RATE: u64 = 1 << 20;
    const SMALL_WRITE: WriteLoad = WriteLoad {
        cost_bytes: RATE / 64,
        tenant_hash: 0,
        is_bulk: false,
    };

    /// Returns the simulated time until the admission.
    async fn measure_write(pacer: &WritePacer, load: WriteLoad) -> Result<Duration> {
        let start_time = Instant::now();
        pacer.admit_write(load, || RATE).await?;
        Ok(start_time.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn burst_is_admitted_at_the_rate_and_delays_no_other_tenant() {
        let pacer = WritePacer::default();
        let burst = try_join_all((0..320).map(|_| measure_write(&pacer, SMALL_WRITE)));
        let (delays, other_delay) = tokio::join!(burst, async {
            sleep(Duration::from_secs(1)).await;
            let load = WriteLoad {
                tenant_hash: 1,
                ..SMALL_WRITE
            };
            measure_write(&pacer, load).await.unwrap()
        });
        let max_delay_ms = delays.unwrap().into_iter().max().unwrap().as_millis();
        assert!((4_950..5_050).contains(&max_delay_ms), "{max_delay_ms}");
        assert!(other_delay < Duration::from_millis(40), "{other_delay:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_writes_of_any_size_and_tenant_finish_and_delay_no_ordinary_write() {
        let pacer = WritePacer::default();
        let bulk_writes = try_join_all((0..4).map(|tenant_hash| {
            let load = WriteLoad {
                cost_bytes: 48 * RATE,
                tenant_hash,
                is_bulk: true,
            };
            measure_write(&pacer, load)
        }));
        let (bulk_delays, ()) = tokio::join!(bulk_writes, async {
            for _ in 0..50 {
                let delay = measure_write(&pacer, SMALL_WRITE).await.unwrap();
                assert!(delay < Duration::from_millis(70), "{delay:?}");
                sleep(Duration::from_millis(100)).await;
            }
        });
        let delays_s = bulk_delays.unwrap().into_iter().map(|time| time.as_secs());
        assert_eq!(Vec::from_iter(delays_s), [2, 4, 6, 8]);
    }

    #[tokio::test(start_paused = true)]
    async fn lasting_excess_is_refused_on_arrival() {
        let pacer = WritePacer::default();
        let results = join_all((0..2_000).map(async |index| {
            sleep(Duration::from_millis(8 * index)).await;
            measure_write(&pacer, SMALL_WRITE).await
        }));
        let errors = Vec::from_iter(results.await.into_iter().filter_map(Result::err));
        assert!((500..1_000).contains(&errors.len()), "{}", errors.len());
        assert_eq!(errors[0].code(), ErrorCode::Overloaded);
        assert_eq!(pacer.admit_write(SMALL_WRITE, || u64::MAX).await, Ok(()));
    }
}
