//! A unit of work, and the rules for each kind of work.

use std::cell::Cell;
use std::time::{Duration, Instant};

use raftvec_api::limits::MAX_ADMISSION_RANK;
use raftvec_api::{Error, Result};

/// The work that waited for an election saturates a busy node for about this long. Even a sixteenth
/// of the cores for delayed reads then makes new reads late (journal 223).
const MAX_DEFERRAL: Duration = Duration::from_millis(1_500);
const DEFERRED_COST_FACTOR: u32 = 1_024;
/// It applies after [`MAX_DEFERRAL`], so that a lasting overload does not starve delayed reads.
const DELAYED_COST_FACTOR: u32 = 16;

/// Identifies a tenant of one collection.
pub type TenantKey = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Work {
    /// A query that has been measured as cheap, or the start of a read on a stream.
    CheapRead,
    /// The start of a write on a stream.
    SmallWrite,
    /// A query that has been measured as too slow for the runtime's threads, but that others can wait for.
    MediumRead,
    /// Another read whose cost does not grow with its tenant.
    SlowRead,
    /// A read that may visit every item of its tenant.
    Scan,
    /// A read that may wait for a lock or a disk.
    WaitingRead,
    /// The first poll of a request with a large body.
    LargeRequest,
    /// A later poll of such a request.
    Continuation,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lane {
    /// The runtime's threads.
    Inline,
    /// About one blocking thread for each core.
    Compute,
    /// Several blocking threads for each core.
    Waiting,
}

impl Work {
    pub(super) fn get_lane(self) -> Lane {
        match self {
            Self::CheapRead | Self::SmallWrite => Lane::Inline,
            Self::MediumRead
            | Self::SlowRead
            | Self::Scan
            | Self::LargeRequest
            | Self::Continuation => Lane::Compute,
            Self::WaitingRead => Lane::Waiting,
        }
    }
}

/// Jobs that wait in one FIFO queue, and are refused by the delay of that queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow {
    pub tenant: TenantKey,
    pub work: Work,
    /// The reads that waited for an election or an outage all become ready at once. They share one
    /// flow with a small share, so that they use the spare capacity and delay no new read.
    is_delayed: bool,
}

impl Flow {
    pub fn new(tenant: TenantKey, work: Work) -> Self {
        Self {
            tenant,
            work,
            is_delayed: false,
        }
    }

    pub fn for_delayed_reads(work: Work) -> Self {
        Self {
            tenant: 0,
            work,
            is_delayed: true,
        }
    }

    pub(super) fn is_delayed(self) -> bool {
        self.is_delayed
    }

    pub(super) fn get_queue_timeout(self) -> Duration {
        match self.work {
            Work::Continuation => Duration::MAX,
            _ if self.is_delayed => Duration::from_secs(8),
            Work::LargeRequest => Duration::from_secs(8),
            Work::Scan => Duration::from_secs(2),
            _ => Duration::from_millis(500),
        }
    }

    /// Returns the time that a job takes from the flow's share, if it ran for `duration` after `wait`.
    pub(super) fn compute_charge(self, duration: Duration, wait: Duration) -> Duration {
        match self.is_delayed {
            true if wait < MAX_DEFERRAL => {
                (duration * DEFERRED_COST_FACTOR).min(MAX_DEFERRAL - wait)
            }
            true => duration * DELAYED_COST_FACTOR,
            false => duration,
        }
    }

    /// Returns whether a wait of this flow's jobs makes background work yield the cores, and an
    /// overload limits their admission.
    pub(super) fn has_latency_target(self) -> bool {
        matches!(
            self.work,
            Work::CheapRead | Work::MediumRead | Work::SlowRead | Work::WaitingRead
        ) && !self.is_delayed
    }
}

thread_local! {
    static CURRENT_LANE: Cell<Option<Lane>> = const { Cell::new(None) };
    static ADMISSION_LIMIT: Cell<u32> = const { Cell::new(0) };
}

/// Returns the `admission_limit` of the job that this thread is running.
pub fn get_admission_limit() -> u32 {
    ADMISSION_LIMIT.get()
}

/// Returns the lane of the job that this thread is running.
pub fn get_current_lane() -> Option<Lane> {
    CURRENT_LANE.get()
}

/// Returns whether the caller is part of a job of the inline lane, and so has waited for its turn.
pub fn has_inline_turn() -> bool {
    get_current_lane() == Some(Lane::Inline)
}

pub struct Job {
    pub(super) flow: Flow,
    pub(super) arrival_time: Instant,
    /// The virtual time of its queue at its arrival.
    pub(super) virtual_arrival_time: u64,
    /// Whether its request has had a turn in the inline lane, and has then waited for the log.
    pub(super) is_resumed: bool,
    /// Its wait says nothing about that of other tenants. Reported, it would move their reads to other
    /// nodes, and slow their writes.
    pub(super) is_excess: bool,
    admission_rank: u32,
    /// That of its flow when it leaves the queue, or 0 if the flow is not overloaded.
    pub(super) admission_limit: u32,
    handler: Box<dyn FnOnce(Result<()>) + Send>,
}

impl Job {
    /// `handler` gets `Ok` in the job's turn, or else the refusal. It must not panic.
    pub fn new(flow: Flow, handler: impl FnOnce(Result<()>) + Send + 'static) -> Self {
        Self {
            flow,
            arrival_time: Instant::now(),
            virtual_arrival_time: 0,
            is_resumed: false,
            is_excess: false,
            admission_rank: 0,
            admission_limit: 0,
            handler: Box::new(handler),
        }
    }

    pub fn with_admission_rank(self, admission_rank: u32) -> Self {
        Self {
            admission_rank,
            ..self
        }
    }

    /// The shard requests of one query share their rank.
    pub(super) fn is_of_same_query(&self, other: &Self) -> bool {
        self.admission_rank != 0 && self.admission_rank == other.admission_rank
    }

    /// Returns the rank that the job's router has chosen, or else a random one.
    pub(super) fn draw_admission_rank(&self) -> u32 {
        match self.admission_rank {
            0 => rand::random_range(1..=MAX_ADMISSION_RANK),
            rank => rank,
        }
    }

    pub(super) fn run(self, start_time: Instant) {
        if self.flow.has_latency_target() && !self.is_excess {
            raftvec_priority::record_query_wait(start_time, start_time - self.arrival_time);
        }
        CURRENT_LANE.set(Some(self.flow.work.get_lane()));
        ADMISSION_LIMIT.set(self.admission_limit);
        (self.handler)(Ok(()));
        CURRENT_LANE.set(None);
    }

    pub(super) fn refuse(self) {
        (self.handler)(Err(Error {
            admission_limit: self.admission_limit,
            ..Error::overloaded("too many requests of the tenant wait for a thread")
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_read_of_vectors_on_disk_is_reported() {
        let job = Job::new(Flow::new(1, Work::WaitingRead), drop);
        assert!(job.flow.has_latency_target());
        job.run(Instant::now() + Duration::from_millis(20));
        assert!(raftvec_priority::are_queries_late());
    }
}
