//! The replacement of a silent leader. All times are simulated.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;

/// Returns the time from cutting off the leader until a write is acknowledged.
async fn measure_silent_failover(cluster: &mut Cluster) -> Duration {
    let [leader, b, c] = cluster.get_roles().await;
    let started_at = Instant::now();
    cluster.isolate_node(leader);
    let has_successor = || cluster.get_status(b).is_leader || cluster.get_status(c).is_leader;
    cluster.wait_until("a follower leads", has_successor).await;
    cluster.write_commands(1).await;
    let duration = started_at.elapsed();
    cluster.network.unblock_links();
    cluster.assert_converged().await;
    sleep(Duration::from_secs(2)).await;
    duration
}

#[tokio::test(start_paused = true)]
async fn silence_timeout_grows_after_repeated_failovers_and_then_resets() {
    let mut cluster = Cluster::start().await;
    let mut durations = Vec::new();
    for _ in 0..7 {
        durations.push(measure_silent_failover(&mut cluster).await);
    }
    assert!(durations[0] < Duration::from_millis(550), "{durations:?}");
    assert!(
        durations.iter().any(|duration| duration.as_secs() >= 2),
        "{durations:?}"
    );
    sleep(Duration::from_secs(30)).await;
    assert!(measure_silent_failover(&mut cluster).await < Duration::from_millis(550));
}
