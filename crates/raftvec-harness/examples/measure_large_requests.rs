//! Measures a small tenant's latency while another tenant of its shard sends large requests.
//!
//! `measure_large_requests BINARY ITEM_COUNT` prints one line for each kind of request.
//! `measure_large_requests BINARY fill` writes until the nodes refuse, restarts them and deletes.
//! `BINARY` may be a script that enters a cgroup and then runs `raftvec`. Each node gets two cores,
//! unless `SHARE_CORES` is set.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::{CollectionSpec, Filter, GenerationSpec, Item, Query, SetPayload, Vector};
use raftvec_client::{Client, Session};
use raftvec_harness::{ClusterOptions, LocalCluster, list_allowed_cores};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde_json::json;

const PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// Covers the work that continues after a request has ended.
const SETTLE_DURATION: Duration = Duration::from_millis(500);
const BATCH_ITEM_COUNT: u64 = 500;

fn create_vector(seed: u64, dimension: u32) -> Vector {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let basis: [f32; 8] = random.random();
    let values =
        (0..dimension as usize).map(|index| basis[index % 8] + 0.01 * random.random::<f32>());
    Vector::new("", &Vec::from_iter(values))
}

fn format_url(document: u64) -> String {
    format!("https://example.com/{document:0>280}")
}

fn create_item(id: u64) -> Item {
    let payload =
        json!({"document": id / 10, "revision": id % 3, "url": format_url(id / 10), "number": id});
    Item {
        id: Some(id.into()),
        vectors: vec![create_vector(id, 128)],
        payload: payload.to_string().into(),
        version: 0,
        sparse_vectors: Vec::new(),
    }
}

fn create_query(filter: Option<Filter>) -> Query {
    Query {
        vector: Some(create_vector(0, 128)),
        k: 10,
        filter,
        ..Query::default()
    }
}

fn match_pairs(conditions: impl Iterator<Item = Filter>) -> Filter {
    Filter::or(
        conditions.map(|condition| Filter::and([condition, Filter::match_any("revision", [1])])),
    )
}

/// Returns the latency of a linearizable query and of an upsert, from their scheduled time.
async fn run_probe(client: Client, start: Instant) -> [Duration; 2] {
    let open_session = || {
        client
            .open_session("a")
            .with_tenant("small")
            .with_timeout(Duration::from_secs(300))
    };
    let query = async {
        open_session()
            .query(create_query(None))
            .await
            .map_or(Duration::MAX, |_| start.elapsed())
    };
    let write = async {
        open_session()
            .upsert(vec![create_item(0)])
            .await
            .map_or(Duration::MAX, |_| start.elapsed())
    };
    tokio::join!(query, write).into()
}

async fn measure_request(
    cluster: &LocalCluster,
    name: &str,
    request: impl Future<Output = String>,
) -> Result<()> {
    let get_cpu_time = || {
        cluster
            .nodes
            .iter()
            .map(|node| node.get_cpu_time())
            .sum::<Result<Duration>>()
    };
    let client = cluster.connect()?;
    run_probe(client.clone(), Instant::now()).await;
    let (initial_cpu_time, start, mut probes) = (get_cpu_time()?, Instant::now(), Vec::new());
    let send_probes = async {
        let mut timer = tokio::time::interval(PROBE_INTERVAL);
        loop {
            probes.push(tokio::spawn(run_probe(
                client.clone(),
                timer.tick().await.into_std(),
            )));
        }
    };
    let run_request = async {
        let result = (request.await, start.elapsed());
        tokio::time::sleep(SETTLE_DURATION).await;
        result
    };
    let (outcome, duration) =
        tokio::select! { result = run_request => result, never = send_probes => never };
    let latencies: Vec<_> = join_all(probes).await.into_iter().flatten().collect();
    let [query, write] = [0, 1].map(|kind| {
        let mut values = Vec::from_iter(latencies.iter().map(|pair| pair[kind]));
        values.sort();
        format!(
            "p99 {:.0?} max {:.0?}",
            values[values.len() * 99 / 100],
            values[values.len() - 1]
        )
    });
    tokio::time::sleep(4 * SETTLE_DURATION).await;
    let cpu_time = get_cpu_time()? - initial_cpu_time;
    println!(
        "{name}: {outcome:.60} in {duration:.2?}, CPU {cpu_time:.1?}; query {query}; upsert {write}"
    );
    while client
        .open_session("a")
        .describe(Default::default())
        .await
        .map_or(true, |description| {
            description.generations[0].unlinked_count > 0
        })
    {
        tokio::time::sleep(SETTLE_DURATION).await;
    }
    Ok(())
}

async fn measure_requests(
    cluster: &LocalCluster,
    session: &Session,
    item_count: u64,
) -> Result<()> {
    session
        .with_tenant("small")
        .upsert((0..1_000).map(create_item).collect())
        .await?;
    let load = stream::iter((0..item_count).step_by(BATCH_ITEM_COUNT as usize))
        .map(|first_id| {
            session.upsert(
                (first_id..first_id + BATCH_ITEM_COUNT)
                    .map(create_item)
                    .collect(),
            )
        })
        .buffer_unordered(2)
        .try_for_each(async |_| Ok(()));
    measure_request(cluster, "load", async { format!("{:?}", load.await) }).await?;

    let documents = (0..1_000).map(|document| Filter::match_any("document", [document]));
    let match_urls = |first| {
        match_pairs(
            (first..first + 500)
                .map(|document| Filter::match_any("url", [format_url(document).as_str()])),
        )
    };
    let ranges = (0..20).map(|index| {
        Filter::range(
            "number",
            f64::from(50_000 + 10 * index)..f64::from(50_005 + 10 * index),
        )
    });
    let edit = session.edit_payload(
        Selection::Filter(Filter::range("number", 100_000.0..200_000.0)),
        Change::Set(SetPayload {
            payload: r#"{"tag":1}"#.into(),
            key: String::new(),
        }),
    );
    let writes: [(_, futures::future::LocalBoxFuture<_>); _] = [
        (
            "delete 1,000 pairs",
            Box::pin(session.delete_by_filter(match_pairs(documents))),
        ),
        (
            "delete 500 long pairs",
            Box::pin(session.delete_by_filter(match_urls(1_000))),
        ),
        (
            "delete 20 ranges",
            Box::pin(session.delete_by_filter(Filter::or(ranges))),
        ),
        ("edit 100,000 items", Box::pin(edit)),
    ];
    for (name, write) in writes {
        measure_request(cluster, name, async {
            format!("{:?}", write.await.map(|response| response.affected_count))
        })
        .await?;
    }
    let reader = session.with_timeout(Duration::from_secs(10));
    let queries = join_all((0..8).map(|_| reader.query(create_query(Some(match_urls(2_000))))));
    let count_answers = async { format!("{} answered", queries.await.iter().flatten().count()) };
    measure_request(cluster, "8 queries with 500 long pairs", count_answers).await?;
    let delete = async {
        format!(
            "{:?}",
            session
                .delete_tenant()
                .await
                .map(|response| response.affected_count)
        )
    };
    measure_request(cluster, "delete the tenant", delete).await
}

async fn fill_memory(cluster: &mut LocalCluster, session: &Session) -> Result<()> {
    let upsert_batch = |first_id: u64| {
        let create_item = |id: u64| Item {
            id: Some(id.into()),
            vectors: vec![create_vector(id, 768)],
            payload: json!({"group": id % 10, "text": "x".repeat(4_000)})
                .to_string()
                .into(),
            version: 0,
            sparse_vectors: Vec::new(),
        };
        session.upsert(
            (first_id..first_id + BATCH_ITEM_COUNT)
                .map(create_item)
                .collect(),
        )
    };
    let print_memory = |cluster: &LocalCluster, phase| {
        let peaks = cluster.nodes.iter().map(|node| {
            node.get_memory_usage()
                .ok()
                .map(|usage| usage.peak_bytes >> 20)
        });
        println!("{phase}: peak MiB {:?}", Vec::from_iter(peaks));
    };
    let mut first_ids = (0..).step_by(BATCH_ITEM_COUNT as usize);
    for _ in 0..4 {
        let batches = stream::iter(&mut first_ids)
            .map(upsert_batch)
            .buffer_unordered(4);
        println!(
            "{:?}",
            batches
                .try_for_each(async |_| Ok(()))
                .await
                .map_err(|error| error.to_string())
        );
        tokio::time::sleep(Duration::from_secs(5)).await;
    }
    print_memory(cluster, "full");
    cluster
        .nodes
        .iter_mut()
        .try_for_each(|node| node.restart())?;
    cluster.wait_until_ready().await?;
    println!("{} items after the restart", session.count(None).await?);
    let (start, filter) = (Instant::now(), Filter::match_any("group", [0]));
    println!(
        "deleted {}",
        session.delete_by_filter(filter).await?.affected_count
    );
    raftvec_harness::wait_until(Duration::from_secs(60), || async {
        Ok(upsert_batch(0).await?)
    })
    .await?;
    println!("a write was accepted after {:.1?}", start.elapsed());
    tokio::time::sleep(Duration::from_secs(15)).await;
    print_memory(cluster, "since the restart");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let [binary, size] = [1, 2].map(|index| {
        std::env::args()
            .nth(index)
            .context("expected BINARY and ITEM_COUNT")
    });
    let (mut cluster, size) = (
        LocalCluster::create(ClusterOptions::new(binary?, 3))?,
        size?,
    );
    let mut cores = list_allowed_cores()?;
    if std::env::var_os("SHARE_CORES").is_none() {
        ensure!(cores.len() >= 8, "expected 8 cores, or SHARE_CORES=1");
        for node in &mut cluster.nodes {
            node.cores = cores.split_off(cores.len() - 2);
        }
    }
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let client = cluster.connect()?;
    let dimension = if size == "fill" { 768 } else { 128 };
    let generations = vec![GenerationSpec {
        dimension,
        ..GenerationSpec::default()
    }];
    client
        .create_collection(CollectionSpec {
            name: "a".into(),
            multi_tenant: true,
            generations,
            ..CollectionSpec::default()
        })
        .await?;
    let session = client.open_session("a").with_tenant("large");
    if size == "fill" {
        return fill_memory(&mut cluster, &session).await;
    }
    measure_requests(
        &cluster,
        &session.with_timeout(Duration::from_secs(300)),
        size.parse()?,
    )
    .await
}
