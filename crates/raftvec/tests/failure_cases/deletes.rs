//! Deleted items stay deleted.

use anyhow::Result;
use raftvec_api::generation_change::Kind::Add;
use raftvec_api::{Query, Vector};

use crate::fixture::*;
use crate::record::*;

/// Asserts that no node returns a deleted item by scroll, by id, or for its own former vector.
async fn check_absence(
    fixture: &Fixture,
    record: &Record,
    deleted: &[(u64, Vector)],
) -> Result<()> {
    record.check_replicas(fixture).await?;
    for &node_id in &fixture.node_ids {
        let session = record.session.with_read_node(node_id);
        for (id, vector) in deleted {
            assert_eq!(
                retry_request(|| session.get(vec![(*id).into()], Default::default())).await?,
                []
            );
            let query = Query {
                vector: Some(vector.clone()),
                ..build_query(&[])
            };
            let hits = retry_request(|| session.query(query.clone())).await?.hits;
            let live_hits = hits
                .iter()
                .flat_map(|hit| &hit.item)
                .filter(|item| record.vectors.contains_key(&get_id(item)));
            assert_eq!(
                live_hits.count(),
                query.k as usize,
                "id={id} node_id={node_id}"
            );
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_that_missed_trimmed_deletes_does_not_return_the_items() -> Result<()> {
    let item_count = select_size(400, 10_000);
    let mut fixture = Fixture::start().await?;
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    record.upsert_items(0..item_count, 0).await?;
    fixture.trim_logs().await?;
    fixture.cluster.nodes[2].kill()?;
    let deleted = Vec::from_iter(
        (0..item_count)
            .step_by(2)
            .map(|id| (id, Vector::new("v1", &record.vectors[&id]))),
    );
    record
        .delete_items(deleted.iter().map(|(id, _)| *id))
        .await?;
    // The leader keeps its log for an absent follower while replay is cheaper than a transfer.
    for revision in 1..10 {
        record
            .upsert_items((1..item_count).step_by(2), revision)
            .await?;
    }
    fixture.trim_logs().await?;
    fixture.start_stopped_nodes().await?;
    assert!(fixture.list_replicas(2).await?[0].transferred_bytes > 0);
    check_absence(&fixture, &record, &deleted).await
}

#[tokio::test(flavor = "multi_thread")]
async fn late_backfill_after_compaction_does_not_restore_deleted_items() -> Result<()> {
    const DELETED_COUNT: u64 = 147;
    let item_count = select_size(3_000, 100_000);
    let mut fixture = Fixture::start().await?;
    let session = fixture.create_collection(build_spec()).await?;
    let mut record = Record::new(session.clone());
    record.upsert_items(0..item_count, 0).await?;
    session
        .change_generation(Add(build_generation("v2")))
        .await?;
    let late_vectors = build_backfill(
        &session
            .list_missing("v2", None, DELETED_COUNT as u32)
            .await?
            .items,
    );
    let mut deleted =
        Vec::from_iter((0..).zip(late_vectors.iter().flat_map(|entry| entry.vector.clone())));
    deleted.extend((0..DELETED_COUNT).map(|id| (id, Vector::new("v1", &record.vectors[&id]))));
    record.delete_items(0..DELETED_COUNT).await?;
    // The overwrites cause the compaction of the segments that held the deleted rows.
    for revision in 1..=2 {
        record
            .upsert_items(DELETED_COUNT..item_count, revision)
            .await?;
    }
    for start_id in (DELETED_COUNT..item_count).step_by(1_000) {
        let page = session
            .list_missing("v2", Some(start_id.into()), 1_000)
            .await?;
        session.backfill(build_backfill(&page.items)).await?;
    }
    fixture.trim_logs().await?;
    check_absence(&fixture, &record, &deleted).await?;
    assert_eq!(session.backfill(late_vectors).await?.affected_count, 0);
    check_absence(&fixture, &record, &deleted).await?;
    fixture.restart_nodes(&[0, 1, 2]).await?;
    check_absence(&fixture, &record, &deleted).await
}
