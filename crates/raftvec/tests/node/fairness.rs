use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use raftvec_api::{CollectionSpec, ErrorCode, GenerationSpec, Item, Query, Vector};
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, LocalCluster, list_allowed_cores};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::BINARY;

const DIMENSION: u32 = 256;
const HOT_CALLER_COUNT: u32 = 2_000;
const TIMEOUT: Duration = Duration::from_secs(120);

fn build_vector(id: u64) -> Vector {
    let values = (1..=DIMENSION).map(|index| (id as f32 * index as f32).cos());
    Vector::new("", &Vec::from_iter(values))
}

async fn upsert_items(session: &Session, item_count: u64) -> Result<()> {
    let items = (0..item_count).map(|id| Item {
        id: Some(id.into()),
        vectors: vec![build_vector(id)],
        payload: "{}".into(),
        ..Item::default()
    });
    session.upsert(items.collect()).await?;
    Ok(())
}

async fn repeat_query(session: Session, query: Query, refusal_count: Arc<AtomicU32>) {
    loop {
        let result = session.query(query.clone()).await;
        if result.is_err_and(|error| error.code() == ErrorCode::Overloaded) {
            refusal_count.fetch_add(1, Ordering::Relaxed);
            sleep(Duration::from_millis(500)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tenant_that_overloads_a_node_is_the_only_one_refused() -> Result<()> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 1))?;
    cluster.nodes[0].cores = Vec::from_iter(list_allowed_cores()?.pop());
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        name: "a".into(),
        multi_tenant: true,
        generations: vec![GenerationSpec {
            dimension: DIMENSION,
            ..GenerationSpec::default()
        }],
        ..CollectionSpec::default()
    };
    let node_id = client.create_collection(spec).await?.shards[0].node_ids[0];
    // A read that is restricted to a node is not retried, so every refusal is visible.
    let session = client
        .open_session("a")
        .with_timeout(TIMEOUT)
        .with_max_staleness(TIMEOUT)
        .with_read_node(node_id);
    let (hot, light) = (session.with_tenant("hot"), session.with_tenant("light"));
    upsert_items(&hot, 4_000).await?;
    upsert_items(&light, 10).await?;

    for exact in [false, true] {
        let query = Query {
            vector: Some(build_vector(7)),
            k: 1_000,
            exact,
            ..Query::default()
        };
        let refusal_count = Arc::new(AtomicU32::new(0));
        let _hot_callers: JoinSet<()> = (0..HOT_CALLER_COUNT)
            .map(|_| repeat_query(hot.clone(), query.clone(), refusal_count.clone()))
            .collect();
        let light_caller = async {
            let mut max_latency = Duration::ZERO;
            while refusal_count.load(Ordering::Relaxed) < HOT_CALLER_COUNT {
                let start = Instant::now();
                assert_eq!(light.query(query.clone()).await?.hits.len(), 10);
                max_latency = max_latency.max(start.elapsed());
            }
            println!("exact={exact} max_latency={max_latency:?}");
            anyhow::Ok(())
        };
        timeout(TIMEOUT, light_caller)
            .await?
            .with_context(|| cluster.format_log_tails())?;
    }
    Ok(())
}
