//! The process's counts of errors that show a shortage or a fault rather than a bad request.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::{Error, ErrorCode};

const COUNTED_CODES: [ErrorCode; 8] = [
    ErrorCode::Overloaded,
    ErrorCode::Unavailable,
    ErrorCode::DiskFull,
    ErrorCode::MemoryFull,
    ErrorCode::DeadlineExceeded,
    ErrorCode::OutcomeUnknown,
    ErrorCode::Internal,
    ErrorCode::GenerationIncomplete,
];

/// The errors of this node's replicas and gRPC ports. A router may have retried them elsewhere.
pub static REPLICA_REFUSALS: RefusalCounts = RefusalCounts::new();
/// The errors that HTTP clients have received.
pub static HTTP_REFUSALS: RefusalCounts = RefusalCounts::new();

/// A counter for each such error code.
pub struct RefusalCounts([AtomicU64; COUNTED_CODES.len()]);

impl RefusalCounts {
    const fn new() -> Self {
        Self([const { AtomicU64::new(0) }; COUNTED_CODES.len()])
    }

    /// Counts `error` if it has such a code, and returns whether it has.
    pub fn record_error(&self, error: &Error) -> bool {
        let index = COUNTED_CODES.iter().position(|&code| code == error.code());
        index
            .map(|index| self.0[index].fetch_add(1, Relaxed))
            .is_some()
    }

    /// Returns the counts above 0, by the name of the code.
    pub fn to_map(&self) -> BTreeMap<String, u64> {
        let counts = COUNTED_CODES.iter().zip(&self.0);
        let counts = counts.map(|(code, count)| (code.as_name().to_owned(), count.load(Relaxed)));
        counts.filter(|&(_, count)| count > 0).collect()
    }
}
