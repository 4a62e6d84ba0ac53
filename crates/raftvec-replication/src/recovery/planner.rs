//! Chooses how an absent replica will catch up. No I/O and no clock.
//!
//! The leader applies the choice by keeping or trimming the entries that the replica lacks.

use std::time::Duration;

/// A replica that serves sooner by replay may reach full speed this much later than by a transfer,
/// which loads its peers and the network.
const FULL_SPEED_MARGIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecoveryMethod {
    /// Receive and apply the missing entries, and link their rows locally.
    Replay,
    /// Fetch the missing row files and the index of a peer's snapshot.
    Transfer,
}

/// The speeds that the leader has measured on its own replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RecoveryRates {
    /// The throughput of storing received entries or files.
    pub bytes_per_second: f64,
    /// The time to decode and apply one byte of the log.
    pub apply_seconds_per_byte: f64,
    /// The time for the derived work that one byte of the log causes.
    pub link_seconds_per_byte: f64,
}

impl RecoveryRates {
    /// Chooses between `log_bytes` of entries and `file_bytes` of snapshot files. A replay is never
    /// estimated to serve later than the transfer, which a whole snapshot bounds.
    pub fn choose_method(&self, log_bytes: u64, file_bytes: u64) -> RecoveryMethod {
        let transfer_seconds = file_bytes as f64 / self.bytes_per_second;
        let serve_seconds =
            log_bytes as f64 * (1.0 / self.bytes_per_second + self.apply_seconds_per_byte);
        let full_speed_seconds = serve_seconds + log_bytes as f64 * self.link_seconds_per_byte;
        let allowed_seconds = transfer_seconds + FULL_SPEED_MARGIN.as_secs_f64();
        if serve_seconds < transfer_seconds && full_speed_seconds < allowed_seconds {
            RecoveryMethod::Replay
        } else {
            RecoveryMethod::Transfer
        }
    }
}

#[cfg(test)]
mod tests {
    use super::RecoveryMethod::{Replay, Transfer};
    use super::*;

    const ROW_BYTES: u64 = 530;
    const INDEX_BYTES: u64 = 800_000_000;

    /// Plans for a shard of 3 M rows.
    fn choose_method(
        upsert_count: u64,
        bytes_per_second: f64,
        link_seconds: f64,
    ) -> RecoveryMethod {
        let rates = RecoveryRates {
            bytes_per_second,
            apply_seconds_per_byte: 1e-6 / ROW_BYTES as f64,
            link_seconds_per_byte: link_seconds / ROW_BYTES as f64,
        };
        let file_bytes = INDEX_BYTES + upsert_count.min(3_000_000) * ROW_BYTES;
        rates.choose_method(upsert_count * ROW_BYTES, file_bytes)
    }

    #[test]
    fn short_backlog_is_replayed_even_on_a_fast_disk() {
        assert_eq!(choose_method(32_000, 3e9, 30e-6), Replay);
    }

    #[test]
    fn index_is_adopted_when_relinking_takes_longer() {
        assert_eq!(choose_method(800_000, 200e6, 30e-6), Transfer);
        assert_eq!(choose_method(800_000, 150e6, 13e-6), Transfer);
        assert_eq!(choose_method(800_000, 20e6, 30e-6), Replay);
        assert_eq!(choose_method(800_000, 200e6, 0.0), Replay);
    }

    #[test]
    fn short_outage_is_replayed_although_a_transfer_reaches_full_speed_first() {
        // Linking at 768 dimensions takes 6 s, and the transfer 4 s.
        assert_eq!(choose_method(40_000, 200e6, 150e-6), Replay);
    }

    #[test]
    fn log_larger_than_the_snapshot_is_never_replayed() {
        assert_eq!(choose_method(32_000_000, 1e6, 0.0), Transfer);
    }
}
