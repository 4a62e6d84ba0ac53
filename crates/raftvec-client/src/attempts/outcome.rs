//! Decides whether a failed call to a shard was refused or has an unknown outcome.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftvec_api::{Error, ErrorCode, Result};
use tokio::time::{Instant, sleep};

use crate::attempts::retry::ShardCall;
use crate::attempts::selection::Destination;
use crate::replicas::batching::Dispatch;
use crate::routing::deadline::CallDeadline;
use crate::routing::{Route, ShardState};
use crate::transport::connector::{UNKNOWN_OUTCOME_PREFIX, convert_to_refusal};

const MAX_HEDGE_WAIT: Duration = Duration::from_secs(30);
const HEDGE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Calls `send` on replicas of `shard` until one gives a final answer or the deadline passes.
pub(crate) async fn call_shard<T, F>(
    route: &Route<'_>,
    shard: &ShardState,
    destination: Destination,
    send: impl Fn(Dispatch) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    // Attempts that were sent and not refused. While there is one, a write may still apply.
    let unresolved_count = AtomicU32::new(0);
    let running_count = AtomicU32::new(0);
    let deadline = CallDeadline::new(route, shard.index, destination.is_write());
    let run_attempt = |dispatch: Dispatch| async {
        let host = &dispatch.replica.host;
        if !destination.is_write() && host.is_saturated(destination.class) {
            return Err(Error::overloaded(format!(
                "too many requests to node {} are in progress",
                host.node.id
            )));
        }
        // A write sent to a paused or cut-off node has an unknown outcome. One that is held back
        // by a failed ping is refused.
        if destination.is_write() && !host.has_responded_recently() {
            route
                .topology
                .connector
                .ping(&host.node)
                .await
                .map_err(convert_to_refusal)?;
        }
        unresolved_count.fetch_add(1, Relaxed);
        running_count.fetch_add(1, Relaxed);
        let result = if destination.is_write() {
            let leader = dispatch.replica.clone();
            Box::pin(deadline.run_attempt(&leader.host.node, send(dispatch))).await
        } else {
            send(dispatch).await
        };
        running_count.fetch_sub(1, Relaxed);
        if result.as_ref().is_err_and(Error::is_refusal) {
            unresolved_count.fetch_sub(1, Relaxed);
        }
        // These refusals are final and unrecorded, so a running hedge would make the outcome unknown.
        if result.as_ref().is_err_and(|error| {
            matches!(
                error.code(),
                ErrorCode::MemoryFull
                    | ErrorCode::DiskFull
                    | ErrorCode::PermissionDenied
                    | ErrorCode::Unauthenticated
            )
        }) {
            let now = Instant::now();
            let end_time = now + MAX_HEDGE_WAIT.min((deadline.get() - now) / 2);
            while running_count.load(Relaxed) > 0 && Instant::now() < end_time {
                sleep(HEDGE_POLL_INTERVAL).await;
            }
        }
        result
    };
    let result = ShardCall::new(route, shard, destination)
        .run(&deadline, run_attempt)
        .await;
    if let Some(alias) = &route.alias {
        alias.observe_result(&result);
    }
    result.map_err(|mut error| {
        // The flag covers one shard, whereas the caller's write may span several.
        let is_recorded = std::mem::take(&mut error.is_recorded);
        let may_apply = destination.is_write() && unresolved_count.load(Relaxed) > 0;
        if may_apply && !is_recorded {
            Error::outcome_unknown(format!("{UNKNOWN_OUTCOME_PREFIX}{}", error.message))
        } else {
            convert_to_refusal(error)
        }
    })
}
