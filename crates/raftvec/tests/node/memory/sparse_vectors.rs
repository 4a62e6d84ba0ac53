//! Sparse vectors whose terms are all distinct, which makes their index largest.

use raftvec_api::{SparseFieldSpec, SparseVector};

use super::*;

const TERMS_PER_ITEM: u32 = 2_000;

pub(super) fn build_vector(id: u64) -> SparseVector {
    let indices = (0..TERMS_PER_ITEM).map(|offset| id as u32 * TERMS_PER_ITEM + offset);
    SparseVector::new(
        "text",
        indices.collect(),
        vec![1.0; TERMS_PER_ITEM as usize],
    )
}

pub(super) fn build_item(id: u64) -> Item {
    Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0, 1.0])],
        sparse_vectors: vec![build_vector(id)],
        ..Item::default()
    }
}

pub(super) async fn create_sparse_collection(
    cluster: &LocalCluster,
    name: &str,
) -> Result<Session> {
    let client = cluster.connect()?;
    let spec = client.get_topology().await?.collections[0].spec.clone();
    let spec = CollectionSpec {
        name: name.into(),
        sparse_fields: vec![SparseFieldSpec {
            name: "text".into(),
            ..SparseFieldSpec::default()
        }],
        ..spec.context("the collection has no spec")?
    };
    client.create_collection(spec).await?;
    Ok(client.open_session(name).with_timeout(TIMEOUT))
}

#[tokio::test(flavor = "multi_thread")]
async fn node_full_of_sparse_vectors_refuses_writes_and_answers_after_a_restart() -> Result<()> {
    let (mut cluster, _) = start_limited_cluster(1).await?;
    let client = cluster.connect()?;
    let session = create_sparse_collection(&cluster, "sparse").await?;
    let mut item_count = 0;
    let refusal = loop {
        let items = (item_count..item_count + BATCH_ITEM_COUNT).map(build_item);
        match session.upsert(items.collect()).await {
            Ok(_) => item_count += BATCH_ITEM_COUNT,
            Err(error) => break error,
        }
        check_peak_usage(&cluster)?;
    };
    assert_eq!(refusal.code(), ErrorCode::MemoryFull, "{refusal}");
    let query = Query {
        sparse_vector: Some(build_vector(item_count - 1).into()),
        k: 10,
        ..Query::default()
    };
    for restarts in [false, true] {
        if restarts {
            cluster.nodes[0].restart()?;
            cluster.wait_until_ready().await?;
        }
        let hits = session.query(query.clone()).await?.hits;
        let scores = Vec::from_iter(hits.iter().map(|hit| hit.score));
        assert_eq!(scores, [TERMS_PER_ITEM as f32]);
        client
            .save_snapshots(&cluster.list_grpc_addresses()[0])
            .await?;
        check_peak_usage(&cluster)?;
    }
    session
        .delete_by_filter(Filter::has_id(0..item_count / 2))
        .await?;
    check_peak_usage(&cluster)
}
