//! Crashes, failed fsync and a full disk under the real raft-engine backend.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};

use raftvec_log::LogStore;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::faulty_file_system::{FaultyFileSystem, FileState, FileStates};
use crate::support::{
    TestMachine, append_entries, assert_entries, create_identity, create_payload, list_files,
    wait_until,
};
use crate::workload::{AllowedStates, Workload};

/// Creates a machine that holds the version of each file that `get_contents` selects.
fn create_crashed_machine(
    files: &FileStates,
    mut get_contents: impl FnMut(&FileState) -> Option<Vec<u8>>,
) -> TestMachine {
    let machine = TestMachine::new();
    let directory = machine.get_engine_directory();
    fs::create_dir_all(&directory).unwrap();
    for (path, file) in files {
        if let Some(contents) = get_contents(file) {
            fs::write(directory.join(path.file_name().unwrap()), contents).unwrap();
        }
    }
    machine
}

fn get_synced_contents(file: &FileState) -> Option<Vec<u8>> {
    file.synced.as_deref().map(Vec::from)
}

fn get_cached_contents(file: &FileState) -> Option<Vec<u8>> {
    file.cached.as_deref().map(Vec::from)
}

/// Checks the recovered state, and that it survives a further write and restart.
async fn assert_recovers(machine: TestMachine, allowed_states: &AllowedStates, context: &str) {
    for _ in 0..2 {
        let store = LogStore::open(&machine.config).unwrap();
        allowed_states.assert_store_matches(&store, context).await;
        store
            .open_group(create_identity(0))
            .unwrap()
            .sync()
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn acknowledged_changes_survive_a_crash_at_every_file_operation() {
    let mut crash_point_count = 0;
    for seed in 0..3 {
        let machine = TestMachine::new();
        let mut workload = Workload::new(seed);
        let file_system = FaultyFileSystem::default();
        let (sender, crash_points) = mpsc::channel();
        let allowed_states = workload.allowed_states.clone();
        file_system.lock_state().observer = Some(Box::new(move |files| {
            sender
                .send((files.clone(), allowed_states.lock().clone()))
                .unwrap()
        }));
        let store = LogStore::open_with_file_system(&machine.config, file_system, || ()).unwrap();
        // Running until this file is deleted covers rotation, rewriting and purging of both queues.
        while machine
            .get_engine_directory()
            .join("0000000000000001.rewrite")
            .exists()
        {
            workload.run_operations(&store, 10).await.unwrap();
            tokio::time::sleep(machine.config.purge_interval).await;
        }
        store.close();

        let mut rng = StdRng::seed_from_u64(seed);
        for (operation_index, (files, allowed_states)) in crash_points.try_iter().enumerate() {
            let machines = [
                (
                    "dropped",
                    create_crashed_machine(&files, get_synced_contents),
                ),
                ("kept", create_crashed_machine(&files, get_cached_contents)),
                (
                    "torn",
                    create_crashed_machine(&files, |file| file.tear_contents(&mut rng)),
                ),
            ];
            for (outcome, machine) in machines {
                let context = format!(
                    "seed={seed} operation_index={operation_index} unsynced_writes={outcome}"
                );
                assert_recovers(machine, &allowed_states, &context).await;
            }
            crash_point_count += 1;
        }
    }
    println!("crash_point_count={crash_point_count}");
}

#[tokio::test]
async fn power_loss_that_keeps_only_the_end_of_a_rewrite_loses_no_entry() {
    let mut machine = TestMachine::new();
    machine.config.file_bytes = 1 << 20;
    let file_system = FaultyFileSystem::default();
    let store =
        LogStore::open_with_file_system(&machine.config, file_system.clone(), || ()).unwrap();
    append_entries(&store.open_group(create_identity(1)).unwrap(), 0..130).await;
    append_entries(&store.open_group(create_identity(2)).unwrap(), 0..130).await;
    append_entries(&store.open_group(create_identity(3)).unwrap(), 0..130).await;
    let (sender, crash_points) = mpsc::channel();
    file_system.lock_state().observer = Some(Box::new(move |files| _ = sender.send(files.clone())));
    // The second erasure copies the rewrite queue, of which there is no other copy.
    for _ in 0..2 {
        store.request_erasure();
        wait_until("the erasure ends", || !store.is_erasure_pending()).await;
    }
    store.close();
    let drop_early_unsynced_sector = |file: &FileState| {
        let mut contents = get_cached_contents(file)?;
        let synced = get_synced_contents(file).unwrap_or_default();
        let pairs = contents.iter().zip(&synced);
        let synced_bytes = pairs
            .take_while(|(cached, synced)| cached == synced)
            .count();
        let sector = contents.iter_mut().skip(synced_bytes + 512).take(512);
        sector.for_each(|byte| *byte = 0);
        Some(contents)
    };
    for files in crash_points.try_iter() {
        let restarted = create_crashed_machine(&files, drop_early_unsynced_sector);
        let store = LogStore::open(&restarted.config).unwrap();
        for group_id in 1..=3 {
            assert_entries(
                &store.open_group(create_identity(group_id)).unwrap(),
                0..130,
            )
            .await;
        }
    }
}

#[tokio::test]
async fn failed_fsync_is_neither_retried_nor_acknowledged() {
    for failing_sync_number in 1..120 {
        let machine = TestMachine::new();
        let file_system = FaultyFileSystem::default();
        file_system.lock_state().failing_sync_number = Some(failing_sync_number);
        let exit_count = Arc::new(AtomicUsize::new(0));
        let exit_process = {
            let exit_count = exit_count.clone();
            move || _ = exit_count.fetch_add(1, Ordering::SeqCst)
        };
        let store =
            LogStore::open_with_file_system(&machine.config, file_system.clone(), exit_process)
                .unwrap();
        let mut workload = Workload::new(failing_sync_number as u64);
        workload
            .run_operations(&store, usize::MAX)
            .await
            .unwrap_err();
        store.close();

        assert_eq!(exit_count.load(Ordering::SeqCst), 1);
        let sync_paths = file_system.lock_state().sync_paths.clone();
        assert!(!sync_paths[failing_sync_number..].contains(&sync_paths[failing_sync_number - 1]));
        assert!(list_files(&machine.config.runtime_directory).is_empty());
        let restarted =
            create_crashed_machine(&file_system.lock_state().files, get_synced_contents);
        let allowed_states = workload.allowed_states.lock().clone();
        assert_recovers(
            restarted,
            &allowed_states,
            &format!("failing_sync_number={failing_sync_number}"),
        )
        .await;
    }
}

#[tokio::test]
async fn full_disk_delays_writes_until_space_returns() {
    let machine = TestMachine::new();
    let file_system = FaultyFileSystem::default();
    let store =
        LogStore::open_with_file_system(&machine.config, file_system.clone(), || ()).unwrap();
    let log = store.open_group(create_identity(1)).unwrap();
    // Twelve entries cross a file boundary, so the disk is also full while a file is created.
    for index in 0..12 {
        file_system.lock_state().is_full = true;
        let (sender, mut receiver) = tokio::sync::oneshot::channel();
        log.append(index, vec![create_payload(index)], move || {
            _ = sender.send(())
        })
        .unwrap();
        wait_until("the store reports a full disk", || store.is_disk_full()).await;
        assert!(receiver.try_recv().is_err());
        assert_entries(&log, 0..index + 1).await;

        file_system.lock_state().is_full = false;
        receiver.await.unwrap();
        assert!(!store.is_disk_full());
        let restarted =
            create_crashed_machine(&file_system.lock_state().files, get_cached_contents);
        assert_entries(&restarted.open_group(), 0..index + 1).await;
    }
}
