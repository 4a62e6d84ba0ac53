//! Tenants with many cells, or with a graph before cluster version 4: saved indexes, and recall under churn.

use std::sync::LazyLock;

use crate::support::*;

const ITEM_COUNT: u64 = 20_000;
const GENERATIONS: [&str; 2] = ["a", "b"];

fn create_replica(generations: &[&str]) -> Replica {
    Replica::from_config(ShardConfig {
        segment_bytes: 128 << 10,
        ..create_config(generations)
    })
}

/// Returns a replica of cluster version 3, in which every row is linked.
fn create_graph_replica() -> Replica {
    let mut replica = create_replica(&GENERATIONS);
    replica.format_version = CLUSTER_VERSION_3;
    replica.write(upsert_ids(0..ITEM_COUNT, &GENERATIONS));
    replica.finish_maintenance();
    replica
}

/// Returns a replica that is restored from a snapshot in which every row is linked.
fn restore_linked_replica() -> Replica {
    static SNAPSHOT: LazyLock<(Repository, Snapshot)> = LazyLock::new(|| {
        // Another thread builds it, because the calling thread may have a mutation enabled.
        let builder = std::thread::spawn(|| {
            let (mut replica, repository) = (create_replica(&GENERATIONS), create_repository());
            replica.write(upsert_ids(0..ITEM_COUNT, &GENERATIONS));
            replica.finish_maintenance();
            assert!(!replica.shard.estimate_unsaved_link_duration().is_zero());
            let snapshot = replica.try_save(&repository).unwrap();
            assert!(replica.shard.estimate_unsaved_link_duration().is_zero());
            (repository, snapshot)
        });
        builder.join().unwrap()
    });
    create_replica(&GENERATIONS)
        .try_restore(&SNAPSHOT.0, SNAPSHOT.1.manifest())
        .unwrap()
}

#[test]
fn restored_graphs_need_no_linking() {
    let replica = restore_linked_replica();
    GENERATIONS
        .iter()
        .for_each(|generation| replica.assert_recall(generation));
    assert_eq!(replica.shard.get_unlinked_count(), 0);
}

#[test]
fn recall_check_catches_the_index_of_another_generation() {
    assert_mutation_is_caught(
        Mutation::LoadOtherGenerationIndex,
        restored_graphs_need_no_linking,
    );
}

#[test]
fn rows_that_were_unlinked_in_the_snapshot_are_found_after_a_restore() {
    for mut replica in [create_graph_replica(), restore_linked_replica()] {
        replica.write(upsert_ids(ITEM_COUNT..ITEM_COUNT * 5 / 4, &GENERATIONS));
        replica.save_and_restore().assert_recall("a");
    }
}

#[test]
fn each_tenant_gets_its_own_cells_from_a_restore() {
    let mut replica = create_replica(&["a"]);
    for (tenant, ids) in [("other", 5_000..10_000), (TENANT, 0..5_000)] {
        replica.select_tenant(tenant).write(upsert_ids(ids, &["a"]));
    }
    replica.finish_maintenance();
    replica.save_and_restore().assert_recall("a");
}

#[test]
fn recall_check_catches_the_cells_of_another_tenant() {
    assert_mutation_is_caught(
        Mutation::SaveOtherTableCells,
        each_tenant_gets_its_own_cells_from_a_restore,
    );
}

#[test]
fn cluster_version_4_converts_a_graph_to_cells_despite_restarts() {
    let mut replica = create_graph_replica();
    let graph_bytes = replica.shard.get_statistics().index_bytes;
    for step_count in [0, 10, 30] {
        replica.format_version = CLUSTER_VERSION_4;
        replica.write(upsert_ids(0..100, &GENERATIONS));
        (0..step_count).for_each(|_| assert!(replica.shard.run_index_maintenance()));
        replica = replica.save_and_restore();
        replica.assert_recall("a");
    }
    replica.finish_maintenance();
    assert!(replica.shard.get_statistics().index_bytes < graph_bytes / 2);
    replica.save_and_restore().assert_recall("b");
}

#[test]
fn recall_check_catches_a_wrong_index_position() {
    assert_mutation_is_caught(
        Mutation::WrongIndexPosition,
        rows_that_were_unlinked_in_the_snapshot_are_found_after_a_restore,
    );
}

#[test]
fn unusable_index_file_costs_only_relinking() {
    let replica = restore_linked_replica();
    let file_system = SimulatedFileSystem::new(0);
    let repository = open_repository(&file_system).unwrap();
    let older_snapshot = replica.try_save(&repository).unwrap();
    replica.shard.apply(&[(2, None)]).unwrap();
    let snapshot = replica.try_save(&repository).unwrap();
    let [slot_file, cell_file, root, _, _, other_generation] =
        list_files(&snapshot, true).try_into().unwrap();
    let check_restore = |manifest: &Manifest, lost_index_count| {
        let restored = replica.try_restore(&repository, manifest).unwrap();
        // The rows of the last, open cell do not count.
        assert_eq!(
            restored.shard.get_unlinked_count(),
            lost_index_count * (ITEM_COUNT - ITEM_COUNT % 480)
        );
        restored.assert_recall("a");
        restored
    };

    let other_position = list_files(&older_snapshot, true)[2];
    for wrong_file in [other_generation, other_position] {
        check_restore(
            &replace_in_manifest(snapshot.manifest(), root, wrong_file),
            1,
        );
    }
    // The generations have equal slots, and so share that file.
    for (file, lost_index_count) in [(cell_file, 1), (slot_file, 2)] {
        file_system
            .corrupt_byte(&repository.get_file_path(&file), 100_000)
            .unwrap();
        check_restore(snapshot.manifest(), lost_index_count);
        assert!(!repository.has_file(&file));
    }
    let restored = check_restore(snapshot.manifest(), 2);
    restored.finish_maintenance();
    assert_eq!(restored.shard.get_unlinked_count(), 0);
    restored.assert_recall("a");
}

#[test]
fn recall_holds_after_deleting_a_neighborhood_and_under_churn() {
    let (mut replica, mut random) = (restore_linked_replica(), Random::seed_from_u64(1));
    replica.write(change_generation(Change::Deactivate("b".into())));
    let query = create_query(create_vector("a", u64::MAX));
    for _ in 0..2 {
        let nearest_ids = replica.query_ids(Query {
            k: 1_000,
            exact: true,
            ..query.clone()
        });
        replica.write(delete_ids(nearest_ids.clone()));
        let ids = replica.query_ids(query.clone());
        assert!(ids.len() == 10 && ids.iter().all(|id| !nearest_ids.contains(id)));
    }
    for _ in 0..20 {
        let items = (0..ITEM_COUNT / 10)
            .map(|_| create_item(random.random_range(0..ITEM_COUNT), random.random(), &["a"]));
        replica.write(upsert_items(items));
        replica.finish_maintenance();
        replica.assert_recall("a");
    }
    let restored = replica.save_and_restore();
    assert_eq!(restored.shard.get_unlinked_count(), 0);
    restored.assert_recall("a");
}

#[test]
fn duplicates_and_outliers_do_not_reduce_recall() {
    let mut replica = create_replica(&["a"]);
    let create_outlier = |id| {
        Vector::new(
            "a",
            &Vec::from_iter(
                create_vector("a", id)
                    .iter_floats()
                    .map(|value| value * 1e3),
            ),
        )
    };
    replica.write(upsert_items(
        (0..2_000).map(|id| create_item(id, 0, &["a"])),
    ));
    replica.write(upsert_ids(2_000..ITEM_COUNT, &["a"]));
    let outlier_ids = ITEM_COUNT..ITEM_COUNT + 20;
    replica.write(upsert_items(outlier_ids.clone().map(|id| Item {
        vectors: vec![create_outlier(id)],
        ..create_item(id, id, &[])
    })));
    replica.finish_maintenance();
    replica.assert_recall("a");
    for id in outlier_ids {
        assert_eq!(replica.query_ids(create_query(create_outlier(id)))[0], id);
    }
    let ids = std::collections::BTreeSet::from_iter(
        replica.query_ids(create_query(create_vector("a", 0))),
    );
    assert_eq!(ids.range(..2_000).count(), 10);
}

#[test]
fn uncalibrated_graph_counts_for_the_shard_but_not_for_another_tenant() {
    let mut replica = Replica::new(&GENERATIONS);
    replica.format_version = CLUSTER_VERSION_3;
    replica
        .select_tenant("large")
        .write(upsert_ids(0..ITEM_COUNT, &GENERATIONS));
    while replica.shard.get_unlinked_count() > 0 {
        assert!(replica.shard.run_index_maintenance());
    }
    let mut count_unlinked = |tenant| {
        let generations = replica.select_tenant(tenant).get_description().generations;
        generations
            .iter()
            .map(|status| status.unlinked_count)
            .sum::<u64>()
    };
    assert!(count_unlinked("") >= ITEM_COUNT);
    assert_eq!(count_unlinked("other"), 0);
}

#[test]
fn equal_scores_of_an_exact_query_are_ordered_by_id() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_items([3, 1, 2].map(|id| create_item(id, 1, &["a"]))));
    let mut query = create_query(create_vector("a", 1));
    query.exact = true;
    assert_eq!(replica.query_ids(query), [1, 2, 3]);
}
