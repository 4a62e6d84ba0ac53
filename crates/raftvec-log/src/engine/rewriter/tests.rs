use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use raft_engine::env::DefaultFileSystem;
use raft_engine::{Command, LogBatch};

use super::*;
use crate::engine::entry::wrap_entry;
use crate::engine::epochs::Epochs;
use crate::engine::marker_files::MarkerDirectory;
use crate::engine::recovery::open_or_replace_engine;
use crate::engine::stored_record::put_record;
use crate::record::GroupRecord;
use crate::{GroupIdentity, LogConfig};

const ENTRY_BYTES: u64 = 4_096;
const FILE_BYTES: u64 = 4 * ENTRY_BYTES;

#[test]
fn only_an_error_that_a_rewrite_unwraps_is_an_erasure_error() {
    let create_error = || io::Error::from(io::ErrorKind::StorageFull);
    let unwrap_error = || black_box(Err(raft_engine::Error::Io(create_error()))).unwrap();
    let fail_directory_sync = || black_box(Err(create_error())).unwrap();
    let error = catch_unwind(unwrap_error).unwrap_err();
    let assertion = catch_unwind(|| assert_eq!(1, black_box(2))).unwrap_err();
    assert!(!is_erasure_error(&*error));
    convert_panic(|| assert!(is_erasure_error(&*error) && !is_erasure_error(&*assertion))).unwrap();
    let message = convert_panic(unwrap_error).unwrap_err().to_string();
    assert!(message.contains("StorageFull"));
    assert!(catch_unwind(|| convert_panic(fail_directory_sync)).is_err());
}

/// Appends the last entry of `index_range`, and removes those before the range.
fn append_and_trim(engine: &Engine<DefaultFileSystem>, group_id: u64, index_range: Range<u64>) {
    let mut batch = LogBatch::default();
    let entry = wrap_entry(index_range.end - 1, None, &[1; ENTRY_BYTES as usize]);
    batch.add_entries::<Envelope>(group_id, &[entry]).unwrap();
    let index = index_range.start;
    batch.add_command(group_id, Command::Compact { index });
    let record = GroupRecord {
        byte_count: (index_range.end - index) * ENTRY_BYTES,
        index_range,
        ..GroupRecord::new(GroupIdentity {
            cluster_id: 1,
            node_id: 1,
            group_id,
        })
    };
    put_record(&mut batch, &record, &Epochs::default()).unwrap();
    engine.write(&mut batch, false).unwrap();
}

#[test]
fn garbage_in_the_rewrite_queue_causes_no_early_copies_on_a_nearly_full_disk() {
    let root = tempfile::tempdir().unwrap();
    let mut config = LogConfig::new(root.path().join("log"), root.path().join("runtime"));
    config.file_bytes = FILE_BYTES;
    let markers = Arc::new(MarkerDirectory::open(&config.runtime_directory).unwrap());
    let failure = Arc::new(FailureHandler::new(markers, Box::new(|| ())));
    let file_system = Arc::new(GuardedFileSystem::new(DefaultFileSystem, failure.clone()));
    let (engine, _) = open_or_replace_engine(&config, file_system.clone()).unwrap();
    let rewriter = Rewriter {
        engine: &engine,
        file_system: &file_system,
        failure: &failure,
        damaged_indexes: &DamagedIndexes::default(),
        // procfs reports no free space.
        directory: File::open("/proc").unwrap(),
        append_history: Default::default(),
    };
    let count_files = |queue| {
        let (oldest_file, active_file) = engine.file_span(queue);
        active_file - oldest_file + 1
    };
    let write_entry = |group_id, index_range| {
        append_and_trim(&engine, group_id, index_range);
        if let Err(error) = rewriter.purge_files(FILE_BYTES) {
            assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        }
    };

    for idle_group_id in [1, 2] {
        (1..=40).for_each(|end_index| write_entry(idle_group_id, 0..end_index));
    }
    for end_index in 1..=300_u64 {
        write_entry(3, end_index.saturating_sub(16)..end_index);
        if end_index == 100 {
            write_entry(1, 40..41);
        }
    }
    // The idle groups wrote 20 files, and the busy group keeps 4.
    let file_counts = [LogQueue::Rewrite, LogQueue::Append].map(count_files);
    assert!(
        file_counts[0] <= 25 && file_counts[1] <= 10,
        "{file_counts:?}"
    );
}
