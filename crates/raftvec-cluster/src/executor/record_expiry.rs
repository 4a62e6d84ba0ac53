//! Decides when the catalog's retry records expire, on the leader's monotonic clock.

use std::time::Duration;

use tokio::time::Instant;

use crate::catalog::{CatalogState, Command};

const MIN_RETENTION: Duration = Duration::from_mins(16);

#[derive(Default)]
pub(super) struct RecordExpiry {
    /// A catalog version, and a time at which it had been committed.
    checkpoint: Option<(u64, Instant)>,
}

impl RecordExpiry {
    pub fn plan_expiry(&mut self, state: &CatalogState) -> Option<Command> {
        if state.extension.retry_records.is_empty() {
            return None;
        }
        self.checkpoint
            .get_or_insert((state.version, Instant::now()));
        self.checkpoint
            .take_if(|(_, time)| time.elapsed() >= MIN_RETENTION)
            .map(|(version, _)| Command::ExpireRetryRecords(version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::{KeyedCommand, NodeRecord};

    #[tokio::test(start_paused = true)]
    async fn only_versions_older_than_the_retention_expire() {
        let state = CatalogState::new([(1, NodeRecord::default())].into(), vec![1]);
        let command = Command::Keyed(KeyedCommand {
            request_id: [1; 16],
            collection_uuid: None,
            command: None,
        });
        let mut state = state.apply_command(command).unwrap().unwrap();
        let expected = Command::ExpireRetryRecords(state.version);
        let mut expiry = RecordExpiry::default();
        for _ in 0..2 {
            assert_eq!(expiry.plan_expiry(&state), None);
            state.version += 1;
            tokio::time::advance(MIN_RETENTION / 2).await;
        }
        assert_eq!(expiry.plan_expiry(&state), Some(expected));
        assert_eq!(expiry.plan_expiry(&state), None);
    }
}
