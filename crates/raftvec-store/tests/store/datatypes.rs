//! The storage options of a generation.

use raftvec_api::Datatype;

use crate::support::*;

fn create_replica(datatype: Datatype, on_disk: bool) -> Replica {
    let mut config = create_config(&["a"]);
    config.spec.generations[0].datatype = datatype.into();
    config.spec.generations[0].on_disk = on_disk;
    Replica::from_config(config)
}

fn upsert_values(first_values: &[f32]) -> Write {
    let mut values = first_values.to_vec();
    values.resize(DIMENSION, 0.0);
    upsert_items([Item {
        vectors: vec![Vector::new("a", &values)],
        ..create_item(0_u64, 0, &[])
    }])
}

#[test]
fn float16_rounds_to_nearest_even_and_refuses_larger_values() {
    // The first snapshot precedes every entry that has a format version.
    let mut replica = create_replica(Datatype::Float16, false).save_and_restore();
    replica.write(upsert_values(&[0.1, 2_049.0, 2_051.0, -65_504.0, 1e-8]));
    let values = replica.save_and_restore().list_items()[0].vectors[0].to_floats();
    assert_eq!(
        values[..5],
        [0.099_975_586, 2_048.0, 2_052.0, -65_504.0, 0.0]
    );
    let error = replica.assert_refused(upsert_values(&[0.0, 65_505.0]), ErrorCode::InvalidArgument);
    assert!(error.message.contains("vector[1] is 65505"), "{error}");
    let query = create_query(Vector::new("a", &[1e6; DIMENSION]));
    assert_eq!(replica.query_ids(query), [0]);
}

#[test]
fn float16_halves_the_vectors_and_keeps_the_nearest_items() {
    let [full, half] = [Datatype::Float32, Datatype::Float16].map(|datatype| {
        let mut replica = create_replica(datatype, false);
        replica.write(upsert_ids(0..1_000, &["a"]));
        replica.save_and_restore()
    });
    let get_row_bytes = |replica: &Replica| replica.shard.get_statistics().row_bytes as usize;
    assert_eq!(
        get_row_bytes(&full) - get_row_bytes(&half),
        1_000 * DIMENSION * 2
    );
    for id in 0..20 {
        assert_eq!(half.query_ids(create_query(create_vector("a", id)))[0], id);
    }
    half.assert_recall("a");
}

#[test]
fn on_disk_generation_leaves_memory_once_it_is_saved() {
    for on_disk in [false, true] {
        let (mut replica, repository) = (
            create_replica(Datatype::Float16, on_disk),
            create_repository(),
        );
        replica.write(upsert_ids(0..1_000, &["a"]));
        let items = replica.list_items();
        let snapshot = replica.try_save(&repository).unwrap();
        let replica = replica
            .try_restore(&repository, snapshot.manifest())
            .unwrap();
        replica.shard.evict_vectors(&repository, &mut 0);
        assert!(!replica.shard.cache_vectors(&mut usize::MAX.clone(), 3));
        assert_eq!(replica.shard.get_statistics().uncached_bytes > 0, on_disk);
        assert_eq!(replica.list_items(), items);
    }
}

#[test]
fn float16_cosine_vectors_that_are_stored_again_keep_their_bits_from_cluster_version_3() {
    for format_version in [CLUSTER_VERSION_2, CLUSTER_VERSION_3] {
        let mut config = create_config(&["a"]);
        config.spec.generations[0].set_metric(Metric::Cosine);
        config.spec.generations[0].set_datatype(Datatype::Float16);
        let mut shard = Replica::from_config(config);
        shard.format_version = format_version;
        shard.write(upsert_ids(0..3_000, &["a"]));
        let items = shard.list_items();
        shard.write(upsert_items(items.clone()));
        let mut pairs = std::iter::zip(items, shard.list_items());
        assert_eq!(
            pairs.all(|(first, second)| first.vectors == second.vectors),
            format_version == CLUSTER_VERSION_3
        );
    }
}
