//! Concurrent downloads of one node. All times are simulated.

use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use raftvec_snapshot::{BLOCK_BYTES, Repository, SimulatedFileSystem};
use raftvec_transfer::{Fetcher, Progress};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const GROUP_COUNT: u64 = 8;

fn create_repository(group_id: u64) -> Repository {
    let disk = SimulatedFileSystem::new(0);
    Repository::open(disk, Path::new(DIRECTORY), CLUSTER_ID, group_id).unwrap()
}

/// Gives both donors the same snapshot of a group.
fn add_group(fixture: &Fixture, group_id: u64, block_count: usize) -> Repository {
    let repository = create_repository(group_id);
    let spec = FileSpec::new_required(group_id, block_count * BLOCK_BYTES);
    save_snapshot(&repository, 1, &[spec]);
    for node in &fixture.donors {
        node.donor.add_repository(repository.clone());
    }
    repository
}

async fn measure_fetch(fetcher: &Fetcher, donors: &[String], group_id: u64) -> Duration {
    let (repository, start_time) = (create_repository(group_id), Instant::now());
    let progress = Progress::default();
    let snapshot = fetcher.fetch_snapshot(&repository, donors, 0, &progress);
    let manifest = snapshot.await.unwrap().manifest().clone();
    assert_eq!(list_unloadable_files(&repository, &manifest), []);
    start_time.elapsed()
}

/// Returns the duration of each group's download.
async fn fetch_all_groups(fixture: &Fixture) -> Vec<Duration> {
    let (fetcher, donors) = fixture.create_fetcher();
    join_all((0..GROUP_COUNT).map(|group_id| measure_fetch(&fetcher, &donors, group_id))).await
}

#[track_caller]
fn assert_last_groups_end_first(durations: &[Duration]) {
    let (first, last) = durations.split_at(durations.len() / 2);
    assert!(
        *last.iter().max().unwrap() * 4 / 3 < *first.iter().max().unwrap(),
        "durations={durations:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn busy_groups_are_fetched_before_idle_ones() {
    let fixture = Fixture::new();
    for group_id in 0..GROUP_COUNT {
        add_group(&fixture, group_id, 16);
        (fixture.donors[0].donor).set_read_load(group_id, group_id as f32 / 100.0);
    }
    assert_last_groups_end_first(&fetch_all_groups(&fixture).await);
}

#[tokio::test(start_paused = true)]
async fn small_groups_are_fetched_before_large_ones() {
    let fixture = Fixture::new();
    for group_id in 0..GROUP_COUNT {
        add_group(
            &fixture,
            group_id,
            if group_id < GROUP_COUNT / 2 { 17 } else { 16 },
        );
    }
    assert_last_groups_end_first(&fetch_all_groups(&fixture).await);
}

#[tokio::test(start_paused = true)]
async fn waiting_download_keeps_the_lease_of_its_snapshot() {
    let fixture = Fixture::new();
    let sources = Vec::from_iter((0..GROUP_COUNT).map(|id| add_group(&fixture, id, 16)));
    for node in &fixture.donors {
        node.link.lock().time_per_block = Duration::from_secs(4);
    }
    let remove_snapshots = async {
        sleep(Duration::from_secs(90)).await;
        for source in &sources {
            source.remove_snapshot(1).unwrap();
            source.collect_garbage().unwrap();
        }
    };
    let (durations, ()) = tokio::join!(fetch_all_groups(&fixture), remove_snapshots);
    assert!(durations.iter().all(|duration| duration.as_secs() > 90));
}

#[tokio::test(start_paused = true)]
async fn downloads_from_a_silent_donor_do_not_block_the_others() {
    let fixture = Fixture::new();
    for group_id in 0..=GROUP_COUNT {
        add_group(&fixture, group_id, 16 + group_id as usize);
    }
    let (fetcher, donors) = fixture.create_fetcher();
    let stalled = (0..GROUP_COUNT).map(|group_id| measure_fetch(&fetcher, &donors[..1], group_id));
    let fetch_last_group = async {
        sleep(Duration::from_millis(20)).await;
        (fixture.network).block_link(&donors[0], RECEIVER_ADDRESS);
        measure_fetch(&fetcher, &donors[1..], GROUP_COUNT).await
    };
    tokio::select! {
        _ = join_all(stalled) => panic!("a download from the silent donor has ended"),
        duration = fetch_last_group => assert!(duration.as_secs() < 3, "duration={duration:?}"),
    }
}
