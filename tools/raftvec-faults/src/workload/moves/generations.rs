//! Changes the generations of the collection whose tenants move.

use std::time::Duration;

use anyhow::{Context as _, Result};
use raftvec_api::Describe;
use raftvec_api::generation_change::Kind;
use raftvec_client::Session;
use raftvec_harness::wait_until;
use raftvec_history::Rule;

use super::MoveWorkload;
use super::model::build_generation;
use crate::health::LIVENESS_TIMEOUT;
use crate::workload::context::RETRY_DELAY;

/// A change aborts the attempts that it overlaps, so most must fit between two changes.
const CHANGE_INTERVAL: Duration = Duration::from_secs(2);

impl MoveWorkload {
    /// Alternately adds a generation and drops it, until the workload stops.
    pub(super) async fn change_generations(&self, session: &Session) -> Result<()> {
        let mut change_count = 0;
        while self.context.sleep_unless_stopped(CHANGE_INTERVAL).await {
            let name = format!("temporary-{}", change_count / 2);
            let is_addition = change_count % 2 == 0;
            let change = match is_addition {
                true => Kind::Add(build_generation(&name)),
                false => Kind::Drop(name.clone()),
            };
            self.commit_change(session, &change).await?;
            if let Ok(description) = session.describe(Describe::default()).await {
                let mut specs = description
                    .generations
                    .iter()
                    .flat_map(|status| &status.spec);
                if specs.any(|spec| spec.name == name) != is_addition {
                    let message = format!("a shard missed the generation change {change:?}");
                    self.context
                        .recorder
                        .record_failure(Rule::Durability, message);
                }
            }
            change_count += 1;
        }
        Ok(())
    }

    /// Faults can last until the workload stops, so the timeout starts only then.
    async fn commit_change(&self, session: &Session, change: &Kind) -> Result<()> {
        let send_change = || async { anyhow::Ok(session.change_generation(change.clone()).await?) };
        while send_change().await.is_err() {
            if !self.context.sleep_unless_stopped(RETRY_DELAY).await {
                let result = wait_until(LIVENESS_TIMEOUT, send_change).await;
                return result
                    .map(drop)
                    .with_context(|| format!("{change:?} did not finish"));
            }
        }
        Ok(())
    }
}
