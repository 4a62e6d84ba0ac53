//! Vector updates and backfills that list an id more than once.

use crate::support::*;

/// Each pair is a generation and the seed of its vector.
fn create_vectors(pairs: &[(&str, u64)]) -> Vec<Vector> {
    Vec::from_iter(pairs.iter().map(|&(name, seed)| create_vector(name, seed)))
}

/// Item 1 has `v1` and the inactive `v2`, both of seed 1.
fn create_shard(format_version: u32) -> Replica {
    let mut shard = Replica::new(&["v1"]);
    shard.format_version = format_version;
    shard
        .select_tenant("")
        .write(change_generation(Change::Add(create_spec("v2"))));
    shard
        .select_tenant(TENANT)
        .write(upsert_ids([1], &["v1", "v2"]));
    shard
}

fn apply_update(format_version: u32, entries: [&[(&str, u64)]; 2]) -> Vec<Vector> {
    let mut shard = create_shard(format_version);
    let items = entries.map(|pairs| ItemVectors {
        id: Some(1.into()),
        vectors: create_vectors(pairs),
        sparse_vectors: Vec::new(),
    });
    shard.write(Write::UpdateVectors(UpdateVectors {
        items: items.into(),
        ..UpdateVectors::default()
    }));
    shard.list_items().remove(0).vectors
}

#[test]
fn repeated_id_in_a_vector_update_leaves_no_stale_generation() {
    let both = &[("v1", 2), ("v2", 2)][..];
    for (entries, expected) in [
        ([both, &[("v1", 3)]], &[("v1", 3)][..]),
        ([both, &[("v1", 1)]], &[("v1", 1)]),
        ([both, &[("v1", 2)]], both),
        ([&[("v2", 1)], &[("v1", 2)]], &[("v1", 2)]),
        ([&[("v1", 2)], &[("v2", 2)]], both),
    ] {
        assert_eq!(
            apply_update(CLUSTER_VERSION_3, entries),
            create_vectors(expected),
            "{entries:?}"
        );
    }
    assert_eq!(
        apply_update(CLUSTER_VERSION_2, [both, &[("v1", 3)]]),
        create_vectors(&[("v1", 3), ("v2", 2)]),
        "an entry of cluster version 2 must replay as it first applied"
    );
}

#[test]
fn repeated_id_in_a_backfill_leaves_no_stale_generation() {
    let mut shard = create_shard(CLUSTER_VERSION_3);
    let expected_items = shard.list_items();
    let vectors = create_vectors(&[("v1", 2), ("v2", 2), ("v1", 3)]).into_iter();
    let vectors = Vec::from_iter(vectors.map(|vector| BackfillVector {
        id: Some(1.into()),
        version: expected_items[0].version,
        vector: Some(vector),
        ..Default::default()
    }));
    assert_eq!(shard.write(Write::Backfill(Backfill { vectors })), 0);
    assert_eq!(shard.list_items(), expected_items);
}
