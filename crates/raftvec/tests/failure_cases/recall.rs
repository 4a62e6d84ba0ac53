//! Recall after deletes, churn and duplicates.

use std::iter::repeat_n;

use anyhow::Result;
use rand::prelude::*;

use crate::fixture::*;
use crate::record::*;

#[tokio::test(flavor = "multi_thread")]
async fn recall_holds_after_a_deleted_neighborhood_and_churn() -> Result<()> {
    let (item_count, round_count) = select_size((20_000, 5), (100_000, 200));
    let mut fixture = Fixture::start().await?;
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    record.upsert_items(0..item_count, 0).await?;
    fixture.wait_until_linked().await?;
    let query = generate_query(0);
    let neighbors = record.find_neighbors(&query, 2_000);
    record
        .delete_items(neighbors.iter().map(|neighbor| neighbor.id))
        .await?;
    let list_queries = |round: u32| {
        repeat_n(query.clone(), NODE_COUNT)
            .chain((u64::from(round) * 100..).take(60).map(generate_query))
    };
    let mut minimum_recall = record.check_recall(&fixture, list_queries(0)).await?;
    let mut rng = StdRng::seed_from_u64(1);
    for round in 1..=round_count {
        let ids = record
            .vectors
            .keys()
            .copied()
            .sample(&mut rng, item_count as usize / 100);
        record.upsert_items(ids, round).await?;
        minimum_recall =
            minimum_recall.min(record.check_recall(&fixture, list_queries(round)).await?);
    }
    fixture.restart_nodes(&[0, 1, 2]).await?;
    let final_recall = record.check_recall(&fixture, list_queries(0)).await?;
    println!("minimum_recall={minimum_recall:.3} final_recall={final_recall:.3}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn duplicates_do_not_disconnect_ordinary_vectors_or_outliers() -> Result<()> {
    let first_outlier_id = 2_000 + select_size(18_000, 50_000);
    let fixture = Fixture::start().await?;
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    let duplicate = generate_vector(0, 0, 0);
    record
        .upsert_vectors((0..2_000).map(|id| (id, duplicate.clone())))
        .await?;
    record.upsert_items(2_000..first_outlier_id, 0).await?;
    let outliers = (first_outlier_id..)
        .take(20)
        .map(|id| (id, generate_vector(1, id, 0)));
    record.upsert_vectors(outliers.clone()).await?;
    fixture.wait_until_linked().await?;
    for (id, vector) in outliers {
        for &node_id in &fixture.node_ids {
            let session = record.session.with_read_node(node_id);
            let hits = retry_request(|| session.query(build_query(&vector)))
                .await?
                .hits;
            assert_eq!(hits[0].item.as_ref().map(get_id), Some(id));
        }
    }
    record
        .check_recall(&fixture, repeat_n(duplicate, NODE_COUNT))
        .await?;
    let recall = record
        .check_recall(&fixture, (0..200).map(generate_query))
        .await?;
    println!("recall={recall:.3}");
    Ok(())
}
