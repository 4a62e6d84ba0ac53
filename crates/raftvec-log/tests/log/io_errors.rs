//! Failed file operations while the log opens, rotates, rewrites and erases its files.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};

use raftvec_log::LogStore;
use rustix::io::Errno;

use crate::faulty_file_system::FaultyFileSystem;
use crate::support::*;

/// Enough for a rewrite of several batches and files.
const ENTRY_COUNT: u64 = 500;
const FILE_BYTES: u64 = 200_000;

/// Returns a stopped machine with entries of group 1 in both of raft-engine's queues.
async fn create_rewritten_machine(file_bytes: u64) -> TestMachine {
    let mut machine = TestMachine::new();
    machine.config.file_bytes = file_bytes;
    let store = LogStore::open(&machine.config).unwrap();
    let log = store.open_group(create_identity(1)).unwrap();
    append_entries(&log, 0..ENTRY_COUNT - 3).await;
    store.request_erasure();
    wait_until("the erasure ends", || !store.is_erasure_pending()).await;
    append_entries(&log, ENTRY_COUNT - 3..ENTRY_COUNT).await;
    machine
}

/// Returns the disk that a kill of the process would leave.
fn copy_machine(source: &TestMachine, file_system: &FaultyFileSystem) -> TestMachine {
    let mut machine = TestMachine::new();
    machine.config.file_bytes = source.config.file_bytes;
    let _paused_operations = file_system.lock_state();
    replace_directory(
        &source.get_engine_directory(),
        &machine.get_engine_directory(),
    );
    machine
}

/// Fails the operations of the reader thread from `first_index` on, and returns their count.
fn fail_reader_operations(file_system: &FaultyFileSystem, first_index: usize) -> Arc<AtomicUsize> {
    let operation_count = Arc::new(AtomicUsize::new(0));
    let counter = operation_count.clone();
    file_system.lock_state().fault_injector = Some(Box::new(move || {
        let is_reader = std::thread::current().name() == Some("log-reader");
        // The operation after the first failure may remove the file of an incomplete rotation.
        match is_reader.then(|| counter.fetch_add(1, SeqCst)) {
            Some(index) if index == first_index || index > first_index + 1 => {
                Err(io::ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }));
    operation_count
}

#[tokio::test]
async fn erasure_that_fails_at_any_file_operation_loses_no_entry() {
    let original = create_rewritten_machine(FILE_BYTES).await;
    for failing_index in 0.. {
        let file_system = FaultyFileSystem::default();
        let machine = copy_machine(&original, &file_system);
        let store =
            LogStore::open_with_file_system(&machine.config, file_system.clone(), || ()).unwrap();
        let log = store.open_group(create_identity(1)).unwrap();
        let operation_count = fail_reader_operations(&file_system, failing_index);
        store.request_erasure();
        wait_until("the erasure ends or is repeated", || {
            operation_count.load(SeqCst) > failing_index + 2 || !store.is_erasure_pending()
        })
        .await;
        if operation_count.load(SeqCst) <= failing_index {
            assert!(failing_index > 20, "operation_count={failing_index}");
            return;
        }
        println!("failing_index={failing_index}");
        append_entries(&log, ENTRY_COUNT..ENTRY_COUNT + 1).await;
        let killed_before_retry = copy_machine(&machine, &file_system);
        file_system.lock_state().fault_injector = None;
        wait_until("the erasure ends", || !store.is_erasure_pending()).await;
        let first_file_name = original.list_log_files()[0].file_name().unwrap().to_owned();
        assert!(
            !machine
                .get_engine_directory()
                .join(first_file_name)
                .exists()
        );
        for killed in [killed_before_retry, copy_machine(&machine, &file_system)] {
            assert_entries(&killed.open_group(), 0..ENTRY_COUNT + 1).await;
        }
    }
}

#[tokio::test]
async fn nothing_is_written_between_a_failed_directory_sync_and_the_exit() {
    let machine = create_rewritten_machine(FILE_BYTES).await;
    let file_system = FaultyFileSystem::default();
    let (exit_sender, exits) = mpsc::channel();
    let (resume_sender, resumptions) = mpsc::channel::<()>();
    let resumptions = parking_lot::Mutex::new(resumptions);
    let exit_process = move || {
        _ = exit_sender.send(());
        _ = resumptions.lock().recv();
    };
    let store = LogStore::open_with_file_system(&machine.config, file_system.clone(), exit_process)
        .unwrap();
    let mut log = store.open_group(create_identity(1)).ok();
    let directory = machine.get_engine_directory();
    let moved_directory = directory.with_extension("moved");
    let paths = (directory.clone(), moved_directory.clone());
    // Once the new file's header is synced, the directory disappears and a write is waiting.
    file_system.lock_state().observer = Some(Box::new(move |files| {
        let mut synced_files = files.values().flat_map(|file| &file.synced);
        if let Some(log) = log.take_if(|_| synced_files.any(|bytes| bytes.len() < 100)) {
            std::fs::rename(&paths.0, &paths.1).unwrap();
            log.append(ENTRY_COUNT, vec![create_payload(ENTRY_COUNT)], || ())
                .unwrap();
        }
    }));
    store.request_erasure();
    exits.recv().unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    std::fs::rename(moved_directory, directory).unwrap();
    let killed = copy_machine(&machine, &file_system);
    drop(resume_sender);
    assert_entries(&killed.open_group(), 0..ENTRY_COUNT).await;
}

#[tokio::test]
async fn start_that_fails_at_any_file_operation_loses_no_entry() {
    let original = create_rewritten_machine(FILE_BYTES).await;
    for errno in [Errno::IO, Errno::NOMEM, Errno::MFILE, Errno::ACCESS] {
        for failing_index in 0.. {
            let file_system = FaultyFileSystem::default();
            let machine = copy_machine(&original, &file_system);
            let operation_count = Arc::new(AtomicUsize::new(0));
            let counter = operation_count.clone();
            file_system.lock_state().fault_injector = Some(Box::new(move || {
                match counter.fetch_add(1, SeqCst) == failing_index {
                    true => Err(errno.into()),
                    false => Ok(()),
                }
            }));
            _ = LogStore::open_with_file_system(&machine.config, file_system, || ());
            println!("errno={errno} failing_index={failing_index}");
            assert_entries(&machine.open_group(), 0..ENTRY_COUNT).await;
            if operation_count.load(SeqCst) <= failing_index {
                assert!(failing_index > 10, "operation_count={failing_index}");
                break;
            }
        }
    }
}

#[tokio::test]
async fn unreadable_log_stops_the_start_with_its_file_name_and_stays_intact() {
    let machine = create_rewritten_machine(FILE_BYTES).await;
    let file_system = FaultyFileSystem::default();
    // Only the threads that read the files at the start have no name.
    file_system.lock_state().fault_injector = Some(Box::new(|| {
        (std::thread::current().name().map(drop)).ok_or(Errno::IO.into())
    }));
    let result = LogStore::open_with_file_system(&machine.config, file_system, || ());
    let message = result.err().unwrap().to_string();
    assert!(message.contains("engine/000000"), "{message}");
    assert_entries(&machine.open_group(), 0..ENTRY_COUNT).await;
}

#[tokio::test]
async fn transient_read_error_is_not_corruption() {
    let machine = create_rewritten_machine(FILE_BYTES).await;
    let file_system = FaultyFileSystem::default();
    let store =
        LogStore::open_with_file_system(&machine.config, file_system.clone(), || ()).unwrap();
    let log = store.open_group(create_identity(1)).unwrap();
    let mut error = Some(Errno::IO.into());
    file_system.lock_state().fault_injector =
        Some(Box::new(move || error.take().map_or(Ok(()), Err)));
    assert_entries(&log, 0..ENTRY_COUNT).await;

    file_system.lock_state().fault_injector = Some(Box::new(|| Err(Errno::NOMEM.into())));
    let error = log.read_entries(0..1, 0).await.unwrap_err();
    assert!(matches!(error, raftvec_log::LogError::Io { .. }), "{error}");
}

#[tokio::test]
async fn corrupt_entry_delays_an_erasure_until_it_is_trimmed_and_costs_no_other_entry() {
    let machine = create_rewritten_machine(10 * FILE_BYTES).await;
    let mut paths = list_files(&machine.get_engine_directory());
    paths.retain(|path| path.extension() == Some("rewrite".as_ref()));
    flip_bit(&paths[0], 200_000);
    let store = LogStore::open(&machine.config).unwrap();
    let log = store.open_group(create_identity(1)).unwrap();
    store.request_erasure();
    wait_until("the entry is found", || {
        store.get_damaged_index(1).is_some()
    })
    .await;
    let first_intact_index = store.get_damaged_index(1).unwrap() + 1;
    assert!(first_intact_index < 300 && store.is_erasure_pending());
    log.purge(first_intact_index).unwrap();
    log.sync().await.unwrap();
    wait_until("the erasure ends", || !store.is_erasure_pending()).await;
    store.close();
    assert_entries(&machine.open_group(), first_intact_index..ENTRY_COUNT).await;
}
