//! Transfers to a receiver that is cancelled, crashes or has a failing disk.

use std::time::Duration;

use raftvec_snapshot::{BLOCK_BYTES, CrashMode, Manifest};
use raftvec_transfer::TransferError;

use crate::fixture::*;

const CRASH_MODES: [CrashMode; 3] = [
    CrashMode::KillProcess,
    CrashMode::DropUnsynced,
    CrashMode::TearUnsynced,
];

#[tokio::test(start_paused = true)]
async fn cancelled_fetch_stops_and_the_next_one_resumes() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    fixture.fetch_until(40).await;
    let get_activity = || {
        (
            fixture.get_sent_bytes(),
            fixture.receiver.disk.get_operation_count(),
        )
    };
    let expected_activity = get_activity();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(get_activity(), expected_activity);

    fixture.assert_fetch_resumes(&expected).await;
}

#[tokio::test(start_paused = true)]
async fn restarted_receiver_resumes_although_the_donors_have_newer_snapshots() {
    let (mut fixture, [expected, _]) = Fixture::with_shard();
    fixture.fetch_until(40).await;
    fixture.receiver.restart_after_crash(CrashMode::KillProcess);
    for (donor_index, last_applied_index) in [(0, 30), (0, 40), (1, 50)] {
        fixture.donors[donor_index].save_shard(last_applied_index);
    }
    assert_eq!(
        fixture.fetch_snapshot(20).await.unwrap().manifest(),
        &expected
    );
    fixture.receiver.assert_has_all_files(&expected);
    assert_eq!(
        fixture.progress.get_report().transferred_bytes,
        expected.get_total_bytes()
    );

    let newer = fixture.fetch_snapshot(21).await.unwrap();
    assert_eq!(newer.manifest().last_applied_index, 50);
}

#[tokio::test(start_paused = true)]
async fn receiver_crash_and_donor_death_move_less_than_twice_the_snapshot() {
    for mode in CRASH_MODES {
        let (mut fixture, _) = Fixture::with_shard();
        fixture.fetch_until(30).await;
        fixture.receiver.restart_after_crash(mode);
        let snapshot = fixture
            .fetch_with_fault(0, 60, || fixture.donors[0].kill_process())
            .await
            .unwrap();
        fixture.receiver.assert_has_all_files(snapshot.manifest());
        let ratio = fixture.get_sent_bytes() as f64 / snapshot.manifest().get_total_bytes() as f64;
        println!("mode={mode:?} ratio={ratio:.2}");
        assert!(ratio < 2.0);
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_power_losses_move_less_than_twice_the_snapshot() {
    let mut fixture = Fixture::new();
    let specs: Vec<_> = (0..4)
        .map(|seed| FileSpec::new_required(seed, 20 * BLOCK_BYTES))
        .collect();
    let expected = save_snapshot(&fixture.donors[0].storage.repository, 1, &specs);
    for percent in [30, 60, 90] {
        fixture.fetch_until(percent).await;
        fixture
            .receiver
            .restart_after_crash(CrashMode::DropUnsynced);
    }
    fixture.fetch_snapshot(1).await.unwrap();
    fixture.receiver.assert_has_all_files(&expected);
    let ratio = fixture.get_sent_bytes() as f64 / expected.get_total_bytes() as f64;
    println!("ratio={ratio:.2}");
    assert!(ratio < 2.0);
}

#[tokio::test(start_paused = true)]
async fn repair_transfers_only_the_damaged_block() {
    let (fixture, _) = Fixture::with_shard();
    let repository = &fixture.receiver.repository;
    let manifest = save_snapshot(repository, 1, &describe_shard(1));
    fixture
        .receiver
        .corrupt_block(get_file(&manifest, ROW_FILE), 1);
    repository.scrub().unwrap();
    repository.collect_garbage().unwrap();
    assert!(repository.get_newest_snapshot().is_none());

    fixture
        .fetch_files(&repository.list_missing_files(&manifest))
        .await
        .unwrap();
    assert_eq!(
        fixture.progress.get_report().transferred_bytes,
        BLOCK_BYTES as u64
    );
    assert_eq!(
        repository.get_newest_snapshot().unwrap().manifest(),
        &manifest
    );
    fixture.receiver.assert_has_all_files(&manifest);
}

#[tokio::test(start_paused = true)]
async fn repair_names_the_unavailable_file_and_fetches_the_others() {
    let (fixture, _) = Fixture::with_shard();
    let manifest = save_snapshot(&fixture.receiver.repository, 1, &describe_shard(1));
    let files = [TAIL_FILE, ROW_FILE].map(|position| get_file(&manifest, position));
    for file in files {
        fixture.receiver.corrupt_block(file, 0);
    }
    let result = fixture.fetch_files(&files).await;
    assert!(matches!(result, Err(TransferError::FileUnavailable { file }) if file == files[0]));
    assert_eq!(
        list_unloadable_files(&fixture.receiver.repository, &manifest),
        [files[0]]
    );
}

#[tokio::test(start_paused = true)]
async fn fetch_repairs_undetected_damage_in_local_files() {
    let (fixture, [expected, _]) = Fixture::with_shard();
    save_snapshot(&fixture.receiver.repository, 1, &describe_shard(1));
    fixture
        .receiver
        .corrupt_block(get_file(&expected, ROW_FILE), 2);
    fixture.fetch_snapshot(20).await.unwrap();
    fixture.receiver.assert_has_all_files(&expected);
}

/// Returns a fixture with small snapshots, the receiver's old manifest and the donors' new one.
fn create_small_fixture() -> (Fixture, Manifest, Manifest) {
    let fixture = Fixture::new();
    let shared = FileSpec::new_required(1, 3000);
    let old = save_snapshot(
        &fixture.receiver.repository,
        1,
        &[shared, FileSpec::new_required(2, 900)],
    );
    let specs = [
        shared,
        FileSpec::new_required(3, BLOCK_BYTES + 700),
        FileSpec::new_required(4, 0),
        FileSpec::new_derived(5, 2000),
    ];
    let [new, _] = fixture
        .donors
        .each_ref()
        .map(|donor| save_snapshot(&donor.storage.repository, 2, &specs));
    (fixture, old, new)
}

async fn install_snapshot(fixture: &Fixture) -> Result<(), TransferError> {
    let snapshot = fixture.fetch_snapshot(2).await?;
    fixture
        .receiver
        .repository
        .publish(snapshot.manifest().clone())?;
    Ok(())
}

/// Installs `new` without faults, and checks that it survives a power loss and leaves no garbage.
async fn assert_install_recovers(fixture: &mut Fixture, old: &Manifest, new: &Manifest) {
    install_snapshot(fixture).await.unwrap();
    fixture
        .receiver
        .restart_after_crash(CrashMode::DropUnsynced);
    assert_eq!(
        fixture
            .receiver
            .repository
            .get_newest_snapshot()
            .unwrap()
            .manifest(),
        new
    );
    fixture.receiver.assert_has_all_files(old);
    fixture.receiver.assert_has_all_files(new);
    let paths = fixture.receiver.disk.list_files();
    assert_eq!(
        paths.len(),
        7,
        "expected 2 manifests and 5 data files: {paths:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn crash_at_every_operation_of_an_install_is_recoverable() {
    let (mut fixture, old, new) = create_small_fixture();
    let initial_disk = fixture.receiver.disk.clone();
    for mode in CRASH_MODES {
        for operation_count in 0.. {
            println!("mode={mode:?} operation_count={operation_count}");
            fixture.receiver = Storage::open(initial_disk.copy_disk());
            fixture.receiver.disk.halt_after(operation_count);
            let is_installed = install_snapshot(&fixture).await.is_ok();
            let is_halted = fixture.receiver.disk.is_halted();
            fixture.receiver.restart_after_crash(mode);

            let newest = fixture.receiver.repository.list_snapshots().remove(0);
            assert!(newest.manifest() == &new || (newest.manifest() == &old && !is_installed));
            fixture.receiver.assert_has_all_files(newest.manifest());
            assert_eq!(
                fixture.receiver.repository.scrub().unwrap().damaged_files,
                []
            );
            assert_install_recovers(&mut fixture, &old, &new).await;
            if !is_halted {
                assert!(is_installed);
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn failure_of_every_fsync_of_an_install_is_recoverable() {
    let (mut fixture, old, new) = create_small_fixture();
    let initial_disk = fixture.receiver.disk.clone();
    for sync_count in 0.. {
        println!("sync_count={sync_count}");
        fixture.receiver = Storage::open(initial_disk.copy_disk());
        fixture.receiver.disk.fail_sync_after(sync_count);
        if install_snapshot(&fixture).await.is_ok() {
            assert!(sync_count >= 8, "an fsync failure was ignored");
            break;
        }
        assert_install_recovers(&mut fixture, &old, &new).await;
    }
}

#[tokio::test(start_paused = true)]
async fn full_disk_keeps_the_previous_snapshot_and_leaves_no_garbage() {
    let (mut fixture, old, new) = create_small_fixture();
    let initial_disk = fixture.receiver.disk.clone();
    for available_bytes in [
        0,
        500,
        3000,
        BLOCK_BYTES,
        BLOCK_BYTES + 1000,
        BLOCK_BYTES + 2700,
    ] {
        fixture.receiver = Storage::open(initial_disk.copy_disk());
        let disk = fixture.receiver.disk.clone();
        disk.set_capacity(disk.get_used_bytes() + available_bytes as u64);
        let result = fixture.fetch_snapshot(2).await;
        assert!(
            matches!(&result, Err(TransferError::Repository(error)) if error.is_disk_full()),
            "available_bytes={available_bytes}: {result:?}"
        );
        assert_eq!(disk.list_files(), initial_disk.list_files());

        disk.set_capacity(u64::MAX);
        assert_install_recovers(&mut fixture, &old, &new).await;
    }
}
