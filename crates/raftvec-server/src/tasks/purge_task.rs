//! Proposes the commands that purge deleted data from the shards that this node leads.

use std::time::{Duration, Instant, SystemTime};

use futures::future::join_all;
use raftvec_api::MIN_CLUSTER_VERSION;

use crate::ClusterNode;
use crate::memory::should_reclaim_memory;
use crate::proposals::{list_led_shards, propose_command};

/// A step rewrites about one segment, so this limits a shard's purge to about 32 MB/s.
const STEP_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SCHEDULE_DELAY: Duration = Duration::from_secs(60);

/// Runs until it is dropped. Deleted items are purged after `interval`.
pub async fn run_purges(cluster: ClusterNode, interval: Duration) {
    let mut last_schedule_time = Instant::now();
    loop {
        tokio::time::sleep(STEP_INTERVAL).await;
        if cluster.get_cluster_version() < MIN_CLUSTER_VERSION {
            continue;
        }
        let should_schedule = last_schedule_time.elapsed() >= MAX_SCHEDULE_DELAY.min(interval);
        if should_schedule {
            last_schedule_time = Instant::now();
        }
        let time_s = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_secs();
        let proposals = list_led_shards(&cluster).into_iter().map(async |shard| {
            let store = &shard.machine.shard;
            let (interval, should_schedule) = match should_reclaim_memory(&shard) {
                true => (Duration::ZERO, true),
                false => (interval, should_schedule),
            };
            let schedule = store.plan_purge_schedule(time_s).filter(|_| should_schedule);
            let get_purged_index = || shard.replica.get_status().purged_index;
            if let Some(command) = store.plan_purge_step(time_s, interval, get_purged_index).or(schedule)
                && let Err(error) = propose_command(&shard, command).await
            {
                tracing::debug!(group_id = shard.replica.get_group_id(), %error, "a purge is deferred");
            }
        });
        join_all(proposals).await;
    }
}
