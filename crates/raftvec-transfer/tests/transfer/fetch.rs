//! Transfers without faults.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use raftvec_snapshot::{BLOCK_BYTES, FileRef, OsFileSystem, Repository};
use raftvec_transfer::{BlockingExecutor, Donor, Fetcher, Progress, ProgressReport, TransferError};
use raftvec_transport::{MemoryNetwork, Service};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn newest_snapshot_is_fetched_from_both_donors_and_not_published() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    let snapshot = fixture.fetch_snapshot(5).await.unwrap();

    assert_eq!(snapshot.manifest(), &expected);
    fixture.receiver.assert_has_all_files(&expected);
    assert!(fixture.receiver.repository.list_snapshots().is_empty());
    let total_bytes = expected.get_total_bytes();
    let expected_report = ProgressReport {
        total_bytes,
        completed_bytes: total_bytes,
        transferred_bytes: total_bytes,
    };
    assert_eq!(fixture.progress.get_report(), expected_report);
    assert!(fixture.get_sent_bytes() < total_bytes + 10_000);
    for donor in &fixture.donors {
        assert!(
            donor.get_sent_bytes() > total_bytes * 2 / 5,
            "{} sent {}",
            donor.address,
            donor.get_sent_bytes()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_missing_files_are_transferred() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    save_snapshot(&fixture.receiver.repository, 1, &describe_shard(1));
    fixture.fetch_snapshot(20).await.unwrap();

    fixture.receiver.assert_has_all_files(&expected);
    let missing_bytes =
        get_file(&expected, INDEX_FILE).length + get_file(&expected, TAIL_FILE).length;
    let report = fixture.progress.get_report();
    assert_eq!(report.transferred_bytes, missing_bytes);
    assert_eq!(report.completed_bytes, expected.get_total_bytes());
}

#[tokio::test(start_paused = true)]
async fn thousands_of_files_including_empty_and_repeated_ones_are_fetched() {
    let fixture = Fixture::new();
    let mut specs: Vec<_> = (0..2000)
        .map(|seed| FileSpec::new_required(seed, seed as usize))
        .collect();
    specs.extend([specs[9], FileSpec::new_derived(9, 9)]);
    let expected = save_snapshot(&fixture.donors[1].storage.repository, 3, &specs);
    fixture.fetch_snapshot(3).await.unwrap();

    fixture.receiver.assert_has_all_files(&expected);
    assert_eq!(
        fixture.progress.get_report().transferred_bytes,
        expected.get_total_bytes()
    );
}

#[tokio::test(start_paused = true)]
async fn outstanding_requests_are_concurrent_and_bounded() {
    let fixture = Fixture::new();
    let donor = &fixture.donors[0];
    let specs: Vec<_> = (0..30)
        .map(|seed| FileSpec::new_required(seed, 2 * BLOCK_BYTES))
        .collect();
    save_snapshot(&donor.storage.repository, 1, &specs);
    fixture.fetch_snapshot(1).await.unwrap();

    let max_queued_count = donor.link.lock().max_queued_count;
    assert!((8..=16).contains(&max_queued_count), "{max_queued_count}");
}

#[tokio::test(start_paused = true)]
async fn snapshot_below_minimum_index_is_refused() {
    let (fixture, _) = Fixture::with_shard();
    let result = fixture.fetch_snapshot(21).await;
    assert!(matches!(
        result,
        Err(TransferError::NoSnapshot { minimum_index: 21 })
    ));
    assert!(fixture.receiver.disk.list_files().is_empty());
}

#[tokio::test(start_paused = true)]
async fn donor_serves_nothing_to_another_cluster_or_group() {
    let (mut fixture, [manifest, _]) = Fixture::with_shard();
    for (cluster_id, group_id) in [(CLUSTER_ID + 1, GROUP_ID), (CLUSTER_ID, GROUP_ID + 1)] {
        let disk = fixture.receiver.disk.clone();
        fixture.receiver.repository =
            Repository::open(disk, Path::new(DIRECTORY), cluster_id, group_id).unwrap();
        assert!(matches!(
            fixture.fetch_snapshot(0).await,
            Err(TransferError::NoSnapshot { .. })
        ));
        assert!(
            fixture
                .fetch_files(&[get_file(&manifest, ROW_FILE)])
                .await
                .is_err()
        );
    }
    assert_eq!(fixture.get_sent_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn removed_repository_is_not_offered() {
    let (fixture, [_, expected]) = Fixture::with_shard();
    fixture.donors[0].donor.remove_repository(GROUP_ID);
    assert_eq!(
        fixture.fetch_snapshot(0).await.unwrap().manifest(),
        &expected
    );
}

#[tokio::test(start_paused = true)]
async fn lease_outlasts_retention_during_a_slow_transfer_and_then_expires() {
    let fixture = Fixture::new();
    let donor = &fixture.donors[0];
    let repository = &donor.storage.repository;
    let expected = donor.save_shard(1);
    donor.link.lock().time_per_block = Duration::from_secs(8);
    let replace_snapshots = || {
        save_snapshot(repository, 2, &[]);
        save_snapshot(repository, 3, &[]);
    };
    // Half of the transfer takes longer than one lease duration.
    let snapshot = fixture
        .fetch_with_fault(1, 50, replace_snapshots)
        .await
        .unwrap();
    assert_eq!(snapshot.manifest(), &expected);
    fixture.receiver.assert_has_all_files(&expected);
    assert!(fixture.get_sent_bytes() < expected.get_total_bytes() * 5 / 4);

    tokio::time::sleep(Duration::from_secs(61)).await;
    repository.collect_garbage().unwrap();
    assert_eq!(
        donor.storage.disk.list_files().len(),
        2,
        "only the two manifests remain"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn spawned_fetch_works_with_real_files_and_threads() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = ["source", "target"]
        .map(|name| open_repository(Arc::new(OsFileSystem), &directory.path().join(name)));
    let expected = save_snapshot(&source, 1, &describe_shard(1));
    let network = MemoryNetwork::default();
    let donor = Arc::new(Donor::new(BlockingExecutor::ThreadPool));
    donor.add_repository(source);
    network.register_handler("donor", Service::Transfer, donor);

    let fetcher = Fetcher::new(
        network.create_transport(RECEIVER_ADDRESS),
        BlockingExecutor::ThreadPool,
    );
    let repository = target.clone();
    let task = tokio::spawn(async move {
        let (donors, progress) = (["donor".to_owned()], Progress::default());
        // Each fetch overlaps the blocking writes that the cancelled one has left running.
        let mut timeout = Duration::from_millis(4);
        loop {
            let fetch = fetcher.fetch_snapshot(&repository, &donors, 1, &progress);
            match tokio::time::timeout(timeout, fetch).await {
                Ok(result) => return result,
                Err(_) => timeout = timeout.mul_f64(1.2),
            }
        }
    });
    assert_eq!(task.await.unwrap().unwrap().manifest(), &expected);
    assert_eq!(list_unloadable_files(&target, &expected), []);
}

#[tokio::test(start_paused = true)]
async fn preloaded_files_load_once_from_memory_until_the_snapshot_is_dropped() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    let (receiver, repository) = (&fixture.receiver, &fixture.receiver.repository);
    let (fetcher, donors) = fixture.create_fetcher();
    let snapshot = fetcher
        .with_preloading(true)
        .fetch_snapshot(repository, &donors, 0, &fixture.progress)
        .await
        .unwrap();
    let [index_file, row_file] = [INDEX_FILE, ROW_FILE].map(|index| get_file(&expected, index));
    receiver.corrupt_block(index_file, 1);
    receiver.corrupt_block(row_file, 1);

    let loaded = repository.load_file(&index_file).unwrap();
    assert_eq!(FileRef::compute(&[&loaded.bytes]), index_file);
    assert!(repository.load_file(&index_file).is_err());
    drop(snapshot);
    assert!(repository.load_file(&row_file).is_err());
}

#[tokio::test(start_paused = true)]
async fn donors_limit_copies_only_while_queries_are_late_and_optional_ones_most() {
    let core_count = raftvec_resources::get_core_count() as f64;
    let cases = [
        (false, true, f64::INFINITY),
        (true, false, 40e6),
        (true, true, 20e6),
    ];
    for (are_queries_late, is_optional, max_bytes_per_core_s) in cases {
        ARE_QUERIES_LATE.set(are_queries_late);
        let fixture = Fixture::new();
        let specs = (0..8).map(|seed| FileSpec::new_required(seed, 8 * BLOCK_BYTES));
        save_snapshot(
            &fixture.donors[0].storage.repository,
            1,
            &Vec::from_iter(specs),
        );
        fixture.donors[0].link.lock().time_per_block = Duration::ZERO;
        let (fetcher, donors) = fixture.create_fetcher();
        let start_time = tokio::time::Instant::now();
        fetcher
            .with_optional_copy(is_optional)
            .fetch_snapshot(&fixture.receiver.repository, &donors, 0, &fixture.progress)
            .await
            .unwrap();
        let bytes_per_s = fixture.get_sent_bytes() as f64 / start_time.elapsed().as_secs_f64();
        let max_bytes_per_s = max_bytes_per_core_s * core_count;
        // The window's growth takes most of the time of a faster transfer.
        let expected = 0.8 * max_bytes_per_s.min(320e6)..1.2 * max_bytes_per_s;
        assert!(
            expected.contains(&bytes_per_s),
            "bytes_per_s={bytes_per_s}, expected {expected:?}"
        );
    }
}
