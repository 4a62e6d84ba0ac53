//! Checks the history while the clients run.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use raftvec_harness::wait_until;
use raftvec_history::{Event, Rule, check_history};

use super::Workload;
use crate::health::LIVENESS_TIMEOUT;

impl Workload {
    /// Returns whether the history so far breaks `rule`, or any rule if that is `None`.
    ///
    /// A write is recorded when it ends, so an answer that reflects a running write looks wrong.
    /// A violation therefore counts only if it remains once those writes have ended.
    pub async fn has_violation(&self, rule: Option<Rule>) -> Result<bool> {
        let events = self.context.recorder.read_events()?;
        let next_write_id = self.context.next_write_id.load(Relaxed);
        let mut candidates = check_history(&events).violations;
        candidates.retain(|violation| rule.is_none_or(|rule| violation.rule == rule));
        if candidates.is_empty() {
            return Ok(false);
        }
        let events = wait_until(LIVENESS_TIMEOUT, || async {
            let events = self.context.recorder.read_events()?;
            let is_earlier_write =
                |event: &&Event| matches!(event, Event::Write(write) if write.id < next_write_id);
            let ended_count = events.iter().filter(is_earlier_write).count() as u64;
            ensure!(
                ended_count + 1 == next_write_id,
                "only {ended_count} of the writes before id {next_write_id} have ended"
            );
            Ok(events)
        })
        .await?;
        let violations = check_history(&events).violations;
        Ok(candidates
            .iter()
            .any(|candidate| violations.contains(candidate)))
    }
}
