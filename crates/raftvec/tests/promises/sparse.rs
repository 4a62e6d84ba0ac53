//! Sparse vectors survive every operation, and their queries equal a brute-force BM25.

use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::*;
use raftvec_client::Session;
use raftvec_synthetic::rank_sparse_vectors;

use crate::fixture::*;
use crate::quarantine::{
    copy_disk, list_copies, list_tenant_names, move_tenant, roll_back_shard, run_command,
};

const FIELD: &str = "text";
const TENANT: &str = "acme";

fn build_sparse_spec(name: &str, shard_count: u32) -> CollectionSpec {
    CollectionSpec {
        name: name.into(),
        multi_tenant: true,
        sparse_fields: vec![SparseFieldSpec {
            name: FIELD.into(),
            modifier: SparseModifier::Idf.into(),
            ..SparseFieldSpec::default()
        }],
        ..build_spec(shard_count)
    }
}

/// An item's terms are the divisors of its id plus `revision`, so some items have none.
fn build_sparse_items(ids: std::ops::Range<u64>, revision: u64) -> Vec<Item> {
    let mut items = build_items(ids, revision, &["v1"]);
    for item in &mut items {
        let number = (get_id(item) + revision) as u32;
        let indices = Vec::from_iter((2..30).filter(|&term| number.is_multiple_of(term)));
        let values = Vec::from_iter(indices.iter().map(|term| 0.1 + (number / term % 7) as f32));
        item.sparse_vectors
            .extend((!indices.is_empty()).then(|| SparseVector::new(FIELD, indices, values)));
    }
    items
}

/// Compares the tenant's items, except for their versions, and its scores with `expected_items`.
async fn check_tenant(session: &Session, expected_items: &[Item]) {
    let mut items = retry_until_ok(|| list_items(session)).await;
    items.iter_mut().for_each(|item| item.version = 0);
    assert!(
        items == expected_items,
        "{:?}",
        items
            .iter()
            .zip(expected_items)
            .find(|(item, expected)| item != expected)
    );
    let documents = Vec::from_iter(items.iter().filter_map(|item| {
        let vector = item.find_sparse_vector(FIELD)?;
        Some((get_id(item), (&vector.indices[..], &vector.values[..])))
    }));
    for (indices, min_id) in [(vec![2], 0), (vec![3, 7, 29, 99], 0), (vec![4, 5], 20)] {
        let values = vec![1.0; indices.len()];
        let mut expected = rank_sparse_vectors(&documents, (&indices, &values), true);
        expected.retain(|&(id, _)| id >= min_id);
        expected.truncate(25);
        let query = Query {
            sparse_vector: Some(SparseVector::new(FIELD, indices, values).into()),
            filter: (min_id > 0).then(|| !Filter::has_id(0..min_id)),
            k: 25,
            ..Query::default()
        };
        let hits = retry_until_ok(|| session.query(query.clone())).await.hits;
        let scores = hits
            .iter()
            .map(|hit| (get_id(hit.item.as_ref().unwrap()), hit.score));
        assert_eq!(Vec::from_iter(scores), expected, "{query:?}");
    }
}

#[tokio::test]
async fn moves_splits_and_other_tenants_change_no_score() -> Result<()> {
    let fixture = Fixture::start(build_sparse_spec(COLLECTION, 1)).await;
    let session = fixture.session.with_tenant(TENANT);
    let mut expected = build_sparse_items(0..2_000, 0);
    session.upsert(expected.clone()).await?;
    let request = AddShardsRequest {
        collection: COLLECTION.into(),
        shard_count: 3,
    };
    fixture
        .cluster
        .connect()
        .unwrap()
        .add_shards(request)
        .await?;
    for (step, layout) in std::iter::zip(0.., ["1", "0,1", "0,1,2", "2"]) {
        let other = fixture.session.with_tenant("other");
        other.upsert(build_sparse_items(0..500, step)).await?;
        move_tenant(&fixture, TENANT, layout).await;
        check_tenant(&session, &expected).await;

        let deleted = expected.drain(50..60).flat_map(|item| item.id);
        session.delete(deleted.collect()).await?;
        let payload = format!(r#"{{"step":{step}}}"#);
        let edited = Selection::Filter(Filter::has_id(0..30));
        session
            .edit_payload(edited, Change::Overwrite(payload.clone().into()))
            .await?;
        expected[..30]
            .iter_mut()
            .for_each(|item| item.payload = payload.clone().into());

        // No shard stores its part of a batch that another refuses.
        let mut items = build_sparse_items(0..40, 2);
        items[38].sparse_vectors[0].field = "unknown".into();
        assert_error(session.upsert(items).await, ErrorCode::NotFound);
        check_tenant(&session, &expected).await;
    }
    session.delete_tenant().await?;
    check_tenant(&session, &[]).await;
    Ok(())
}

#[tokio::test]
async fn replicas_with_an_empty_old_or_restarted_disk_return_the_same_scores() -> Result<()> {
    let mut fixture = Fixture::start(CollectionSpec {
        multi_tenant: false,
        ..build_sparse_spec(COLLECTION, 1)
    })
    .await;
    fixture
        .session
        .upsert(build_sparse_items(0..3_000, 0))
        .await?;
    fixture.trim_logs().await;
    fixture.cluster.nodes[1].kill().unwrap();
    let old_disk = fixture.cluster.nodes[1].copy_disk().unwrap();
    fixture.start_stopped_nodes().await;
    let mut expected = build_sparse_items(0..3_000, 1);
    fixture.session.upsert(expected.clone()).await?;
    fixture.trim_logs().await;
    let deleted = expected.drain(..100).flat_map(|item| item.id);
    fixture.session.delete(deleted.collect()).await?;
    for node_index in 0..3 {
        let node = &mut fixture.cluster.nodes[node_index];
        node.kill().unwrap();
        match node_index {
            0 => node.wipe_disk().unwrap(),
            1 => node.restore_disk(&old_disk).unwrap(),
            _ => {}
        }
        fixture.start_stopped_nodes().await;
        let node_id = fixture.get_node_id(node_index).await;
        check_tenant(
            &fixture.open_new_session().with_read_node(node_id),
            &expected,
        )
        .await;
        let status = fixture.get_replica_status(node_index).await;
        assert_eq!(status.transferred_bytes > 0, node_index < 2);
        let log = std::fs::read_to_string(&fixture.cluster.nodes[node_index].log_path).unwrap();
        assert!(!log.contains("sparse index files are unusable"), "{log}");
    }
    Ok(())
}

#[tokio::test]
async fn backups_exports_and_imports_keep_sparse_vectors() -> anyhow::Result<()> {
    let fixture = Fixture::start(build_sparse_spec(COLLECTION, 2)).await;
    let (client, directory) = (fixture.cluster.connect()?, tempfile::tempdir()?);
    let (session, path) = (
        fixture.session.with_tenant(TENANT),
        directory.path().display(),
    );
    session.declare_tenant_shards(2).await?;
    let expected = build_sparse_items(0..600, 0);
    session.upsert(expected.clone()).await?;
    for name in ["lines", "array"] {
        client.create_collection(build_sparse_spec(name, 1)).await?;
    }
    let array = format!("{path}/items.npy --metadata={path}/metadata.jsonl --generation=v1");
    for command in [
        format!("backup {COLLECTION} {path}/backup"),
        format!("restore {path}/backup --collection=restored"),
        format!("export {COLLECTION} {path}/items.jsonl"),
        format!("import lines {path}/items.jsonl"),
        format!("export {COLLECTION} {array}"),
        format!("import array {array}"),
    ] {
        run_command(&fixture, &command).await?;
    }
    for name in ["restored", "lines", "array"] {
        check_tenant(&client.open_session(name).with_tenant(TENANT), &expected).await;
    }

    // These items differ from the backup only in their sparse vectors.
    let updates = [(1, vec![1]), (6, vec![]), (8, vec![1])].map(|(id, indices)| {
        let values = vec![1.0; indices.len()];
        ItemVectors {
            id: Some(id.into()),
            sparse_vectors: vec![SparseVector::new(FIELD, indices, values)],
            ..ItemVectors::default()
        }
    });
    let update = UpdateVectors {
        items: updates.into(),
        ..UpdateVectors::default()
    };
    session.update_vectors(update).await?;
    session.delete(build_ids([10])).await?;
    let options = format!("--from=restored --tenant={TENANT} --undelete --overwrite");
    let output = run_command(&fixture, &format!("restore-items {COLLECTION} {options}")).await?;
    assert!(
        output.contains("596 unchanged, 1 deleted, 3 changed"),
        "{output}"
    );
    check_tenant(&session.with_linearizable_reads(), &expected).await;

    for (vector, option, expected_text) in [
        (
            r#""other":{"indices":[1],"values":[1]}"#,
            "",
            r#"sparse field "other" does not exist"#,
        ),
        (
            r#""text":{"indices":[4,1,4],"values":[1,1,1]}"#,
            "",
            "indices[2] is 4",
        ),
        (
            r#""text":{"indices":[1],"values":[1]}"#,
            " --backfill",
            "stores only dense ones",
        ),
    ] {
        let line = format!(
            r#"{{"id":1,"tenant":"{TENANT}","version":1,"vector":{{"v1":[0,0],{vector}}}}}"#
        );
        std::fs::write(directory.path().join("bad.jsonl"), line)?;
        let command = format!("import lines {path}/bad.jsonl{option}");
        let message = run_command(&fixture, &command)
            .await
            .unwrap_err()
            .to_string();
        assert!(
            message.contains(expected_text) && message.contains("line 1"),
            "{message}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn quarantined_copies_keep_their_sparse_vectors() -> anyhow::Result<()> {
    let mut fixture = Fixture::start(CollectionSpec {
        replication_factor: 1,
        ..build_sparse_spec(COLLECTION, 3)
    })
    .await;
    let name = list_tenant_names(0).next().unwrap();
    let session = fixture.session.with_tenant(&name);
    let (earlier, newest) = (build_sparse_items(0..30, 0), build_sparse_items(10..50, 1));
    retry_until_ok(|| session.upsert(earlier.clone())).await;
    let source_disk = copy_disk(&mut fixture, 0).await;
    move_tenant(&fixture, &name, 1).await;
    session.upsert(newest.clone()).await?;
    session.delete(build_ids(0..10)).await?;
    roll_back_shard(&mut fixture, source_disk).await;
    let copies = list_copies(&fixture, COLLECTION).await;
    let [(newest_id, 40), (earlier_id, 30)] = &copies[..] else {
        panic!("unexpected copies {copies:?}");
    };
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("earlier.jsonl").display().to_string();
    for command in [
        format!("quarantine export {COLLECTION} {path} --tenant={name} --copy={earlier_id}"),
        format!(
            "quarantine keep {COLLECTION} --tenant={name} --copy={newest_id} --accept-data-loss"
        ),
        format!("import {COLLECTION} {path} --insert-only"),
    ] {
        run_command(&fixture, &command).await?;
    }
    check_tenant(
        &session.with_linearizable_reads(),
        &[&earlier[..10], &newest].concat(),
    )
    .await;
    Ok(())
}
