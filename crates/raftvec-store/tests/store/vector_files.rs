//! Original vectors and payloads that are read from their files, and failures of those reads.

use std::collections::BTreeSet;
use std::sync::Arc;

use raftvec_api::payload_edit::Selection;
use raftvec_api::{ApplyErrorKind, IdList, PayloadEdit};

use crate::support::*;

const ITEM_COUNT: u64 = 600;
const GENERATIONS: &[&str] = &["a", "b"];

struct Fixture {
    /// Has all vectors in memory.
    expected: Replica,
    file_system: Arc<SimulatedFileSystem>,
    snapshot: Snapshot,
    keeps_payloads_on_disk: bool,
}

impl Fixture {
    fn new(keeps_payloads_on_disk: bool) -> Self {
        let mut expected = Replica::from_config(ShardConfig {
            max_loaded_vector_file_bytes: 0,
            ..create_config(GENERATIONS)
        });
        let create_id = |id: u64| match id % 200 {
            4..10 => ItemId::from(format!("text-{id}")),
            _ => id.into(),
        };
        let items = (0..ITEM_COUNT).map(|id| create_item(create_id(id), id, GENERATIONS));
        expected.write(upsert_items(items));
        // Otherwise each restored replica would read every vector to divide its cells.
        expected.finish_maintenance();
        let file_system = SimulatedFileSystem::new(0);
        let snapshot = expected.try_save(&open_repository(&file_system).unwrap());
        Self {
            expected,
            file_system,
            snapshot: snapshot.unwrap(),
            keeps_payloads_on_disk,
        }
    }

    fn copy_disk(&self) -> (Arc<SimulatedFileSystem>, Repository) {
        let file_system = self.file_system.copy_disk();
        let repository = open_repository(&file_system).unwrap();
        (file_system, repository)
    }

    fn try_restore(&self, repository: &Repository) -> raftvec_snapshot::Result<Replica> {
        let replica = Replica::from_config(ShardConfig {
            keeps_payloads_on_disk: self.keeps_payloads_on_disk,
            ..self.expected.config.clone()
        });
        replica
            .shard
            .restore(repository, self.snapshot.manifest())?;
        Ok(replica)
    }

    /// Edits payloads, sends the items' vectors again, which reads the stored ones, and deletes enough
    /// items for a compaction.
    fn change_items(&mut self, round: u64) {
        let ids = (round..ITEM_COUNT).step_by(200).map(ItemId::from);
        self.expected.write(Write::EditPayload(PayloadEdit {
            selection: Some(Selection::Ids(IdList { ids: ids.collect() })),
            change: Some(raftvec_api::payload_edit::Change::Overwrite("{}".into())),
            ..PayloadEdit::default()
        }));
        let items = (round..ITEM_COUNT).step_by(200).map(|id| ItemVectors {
            id: Some(id.into()),
            vectors: create_item(id, id, GENERATIONS).vectors,
            ..ItemVectors::default()
        });
        self.expected.write(Write::UpdateVectors(UpdateVectors {
            items: items.collect(),
            ..UpdateVectors::default()
        }));
        let ids = (0..ITEM_COUNT).filter(|id| id % 200 >= 10 && id % 4 == round);
        self.expected.write(delete_ids(ids));
    }
}

/// Returns a read of each kind that needs original vectors.
fn list_reads() -> [Read; 5] {
    let query = Query {
        projection: FULL_PROJECTION,
        ..create_query(create_vector("a", 5))
    };
    [
        Read::Query(query.clone()),
        Read::Query(Query {
            exact: true,
            ..query
        }),
        Read::Get(Get {
            ids: vec![1.into(), 401.into()],
            projection: FULL_PROJECTION,
            position: None,
        }),
        Read::Count(Count {
            filter: Some(Filter::match_any("group", [3_i64])),
        }),
        Read::Scroll(Scroll {
            limit: 5,
            projection: FULL_PROJECTION,
            ..Scroll::default()
        }),
    ]
}

/// Asserts that each read is refused or right, and returns the number of refusals.
fn count_refused_reads(actual: &Replica, expected: &Replica) -> usize {
    let is_refused = |read: &Read| match actual.read(read.clone()) {
        Ok(response) => {
            assert_eq!(response, expected.read(read.clone()).unwrap());
            false
        }
        Err(error) => {
            assert_eq!(error.code(), ErrorCode::Unavailable, "{error}");
            true
        }
    };
    list_reads().into_iter().filter(is_refused).count()
}

fn get_uncached_bytes(replica: &Replica) -> u64 {
    replica.shard.get_statistics().uncached_bytes
}

#[test]
fn answers_and_files_do_not_depend_on_which_vectors_are_in_memory() {
    let mut fixture = Fixture::new(true);
    let (_, repository) = fixture.copy_disk();
    let replica = fixture.try_restore(&repository).unwrap();
    let request = ReadRequest {
        operation: list_reads().into_iter().next(),
        ..ReadRequest::default()
    };
    for round in 0..3 {
        assert!(replica.shard.may_wait_for_disk(&request));
        fixture.change_items(round);
        replica.replay_log(&fixture.expected.log);
        assert_eq!(count_refused_reads(&replica, &fixture.expected), 0);
        assert_eq!(
            replica.compute_state_files(),
            fixture.expected.compute_state_files()
        );
        if round > 0 {
            replica.try_save(&repository).unwrap();
            replica.shard.evict_payloads(&repository);
            replica
                .shard
                .evict_vectors(&repository, &mut usize::MAX.clone());
            assert_eq!(
                get_uncached_bytes(&replica),
                replica.shard.get_statistics().evictable_bytes
            );
        }
    }
    // The first generation fits, and no part of the second is loaded.
    let uncached_bytes = get_uncached_bytes(&replica);
    let limit_bytes = uncached_bytes * 3 / 4;
    let get_available_bytes =
        || (limit_bytes + get_uncached_bytes(&replica) - uncached_bytes) as usize;
    while replica.shard.cache_vectors(&mut get_available_bytes(), 1) {}
    assert_eq!(get_uncached_bytes(&replica), uncached_bytes / 2);
    while replica.shard.cache_vectors(&mut usize::MAX.clone(), 3) {}
    assert_eq!(get_uncached_bytes(&replica), 0);
    assert_eq!(replica.list_items(), fixture.expected.list_items());
}

#[test]
fn io_error_at_every_read_changes_no_answer_and_no_state() {
    [false, true]
        .map(Fixture::new)
        .into_iter()
        .for_each(fail_every_read);
}

fn fail_every_read(mut fixture: Fixture) {
    fixture.change_items(0);
    let (expected, mut failed_steps) = (&fixture.expected, BTreeSet::new());
    for read_count in 0.. {
        let (file_system, repository) = fixture.copy_disk();
        file_system.fail_reads_after(Some(read_count));
        let Ok(replica) = fixture.try_restore(&repository) else {
            failed_steps.insert("restore");
            continue;
        };
        if let Err(error) = replica.shard.apply(&expected.log[1..]) {
            assert_eq!(error.kind, ApplyErrorKind::Storage);
            file_system.fail_reads_after(None);
            assert_eq!(count_refused_reads(&replica, expected), 5);
            assert!(replica.try_save(&create_repository()).is_err());
            assert!(
                replica
                    .shard
                    .get_digests()
                    .iter()
                    .all(|&(index, _)| index < error.log_index)
            );
            failed_steps.insert("apply");
            continue;
        }
        assert_eq!(replica.get_digest(), expected.get_digest());
        replica.finish_maintenance();
        if count_refused_reads(&replica, expected) > 0 {
            failed_steps.insert("read");
            continue;
        }
        let Ok(snapshot) = replica.try_save(&repository) else {
            failed_steps.insert("save");
            continue;
        };
        file_system.fail_reads_after(None);
        let restored = expected.try_restore(&repository, snapshot.manifest());
        assert_eq!(restored.unwrap().list_items(), expected.list_items());
        break;
    }
    assert_eq!(failed_steps, ["apply", "read", "restore", "save"].into());
}

#[test]
fn damaged_vector_file_fails_only_its_reads_until_it_is_replaced() {
    let fixture = Fixture::new(false);
    let (_, intact) = fixture.copy_disk();
    let mut damaged_count = 0;
    for file in list_files(&fixture.snapshot, false) {
        let content = intact.load_file(&file).unwrap().bytes;
        if !content.starts_with(b"RVECVECT") {
            continue;
        }
        for offset in (0..file.length - 64).step_by(331) {
            let (file_system, repository) = fixture.copy_disk();
            let path = repository.get_file_path(&file);
            file_system.corrupt_byte(&path, offset).unwrap();
            // Damage to the metadata is found at once.
            if let Ok(replica) = fixture.try_restore(&repository) {
                count_refused_reads(&replica, &fixture.expected);
                while replica.shard.cache_vectors(&mut usize::MAX.clone(), 3) {}
                assert!(get_uncached_bytes(&replica) > 0 && !repository.has_file(&file));
                repository.write_file(&[&content]).unwrap();
                assert_eq!(replica.list_items(), fixture.expected.list_items());
                while replica.shard.cache_vectors(&mut usize::MAX.clone(), 3) {}
                assert_eq!(get_uncached_bytes(&replica), 0);
                damaged_count += 1;
            }
            assert_eq!(repository.get_quarantine_count(), 1);
        }
    }
    assert!(damaged_count > 50, "{damaged_count}");
}

#[test]
fn unreadable_payload_stops_all_reads_and_saves_also_after_an_index_build() {
    let mut fixture = Fixture::new(true);
    fixture.expected.write(create_payload_index("group"));
    let (file_system, repository) = fixture.copy_disk();
    let replica = fixture.try_restore(&repository).unwrap();
    while replica.shard.cache_vectors(&mut usize::MAX.clone(), 3) {}
    replica.replay_log(&fixture.expected.log);
    file_system.fail_reads_after(Some(100));
    replica.finish_maintenance();
    file_system.fail_reads_after(None);
    assert!(replica.shard.get_storage_failure().is_some());
    assert_eq!(count_refused_reads(&replica, &fixture.expected), 5);
    assert!(replica.try_save(&create_repository()).is_err());
}
