//! Nodes that reach their memory limit.

mod backup_streams;
mod connections;
mod payloads_on_disk;
mod pipelined_reads;
mod quarantine;
mod random_load;
mod replay;
mod requests;
mod resource_limit;
mod small_tenants;
mod sparse_vectors;
mod stored_data;
mod unread_responses;
mod unread_streams;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::{
    CollectionSpec, Error, ErrorCode, Filter, GenerationSpec, Item, Query, SetPayload, Vector,
};
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};

use crate::BINARY;

const TIMEOUT: Duration = Duration::from_secs(120);
const LIMIT_MIB: u64 = 256;
const BATCH_ITEM_COUNT: u64 = 50;
const PAYLOAD_BYTES: usize = 20_000;

async fn start_cluster(arguments: &[String]) -> Result<(LocalCluster, Session)> {
    start_nodes(3, arguments).await
}

async fn start_limited_cluster(node_count: usize) -> Result<(LocalCluster, Session)> {
    start_nodes(node_count, &[format!("--memory-limit-mib={LIMIT_MIB}")]).await
}

fn check_peak_usage(cluster: &LocalCluster) -> Result<()> {
    for node in &cluster.nodes {
        let peak_mib = node.get_memory_usage()?.peak_bytes >> 20;
        ensure!(
            peak_mib < LIMIT_MIB,
            "node {} has peak_mib={peak_mib}",
            node.name
        );
    }
    Ok(())
}

/// Upserts `item_count` items in batches.
async fn upsert_payloads(
    session: &Session,
    item_count: u64,
    create_payload: impl Fn(u64) -> Value,
) -> Result<()> {
    for first_id in (0..item_count).step_by(BATCH_ITEM_COUNT as usize) {
        let items = (first_id..item_count.min(first_id + BATCH_ITEM_COUNT)).map(|id| Item {
            id: Some(id.into()),
            vectors: vec![Vector::new("", &[1.0, id as f32])],
            payload: create_payload(id).to_string().into(),
            version: 0,
            sparse_vectors: Vec::new(),
        });
        session.upsert(items.collect()).await?;
    }
    Ok(())
}

async fn start_nodes(node_count: usize, arguments: &[String]) -> Result<(LocalCluster, Session)> {
    let mut options = ClusterOptions::new(BINARY, node_count);
    options.rack_count = node_count;
    options.arguments.extend_from_slice(arguments);
    let mut cluster = LocalCluster::create(options)?;
    crate::assign_two_cores(&mut cluster)?;
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let client = cluster.connect()?;
    let generations = vec![GenerationSpec {
        dimension: 2,
        ..GenerationSpec::default()
    }];
    client
        .create_collection(CollectionSpec {
            name: "a".into(),
            generations,
            ..CollectionSpec::default()
        })
        .await?;
    cluster.wait_until_ready().await?;
    Ok((cluster, client.open_session("a").with_timeout(TIMEOUT)))
}

async fn upsert_batch(session: &Session, first_id: u64) -> Result<(), Error> {
    let items = (first_id..first_id + BATCH_ITEM_COUNT).map(|id| Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0, id as f32])],
        payload: json!({"group": id % 8, "text": "x".repeat(PAYLOAD_BYTES)})
            .to_string()
            .into(),
        version: 0,
        sparse_vectors: Vec::new(),
    });
    session.upsert(items.collect()).await.map(drop)
}

/// Payloads on disk leave memory only after a save, so a batch can be refused until then.
async fn upsert_batches_with_retries(session: &Session, item_count: u64) -> Result<()> {
    for first_id in (0..item_count).step_by(BATCH_ITEM_COUNT as usize) {
        wait_until(TIMEOUT, || async {
            Ok(upsert_batch(session, first_id).await?)
        })
        .await?;
    }
    Ok(())
}

/// Returns the number of stored items and the refusal, once it outlasts the allocator's decay time.
async fn fill_memory(session: &Session) -> Result<(u64, Error)> {
    let (mut item_count, mut has_waited) = (0, false);
    loop {
        ensure!(
            item_count * PAYLOAD_BYTES as u64 <= LIMIT_MIB << 20,
            "no write was refused"
        );
        match upsert_batch(session, item_count).await {
            Ok(()) => item_count += BATCH_ITEM_COUNT,
            Err(error) if has_waited || error.code() != ErrorCode::MemoryFull => {
                return Ok((item_count, error));
            }
            Err(_) => {
                tokio::time::sleep(Duration::from_secs(4)).await;
                has_waited = true;
            }
        }
    }
}

/// Returns a function that sets the `RLIMIT_DATA` of `node` to its present usage plus `available_mib`.
fn create_data_limit_setter(node: &LocalNode) -> Result<impl Fn(u64) -> Result<()> + use<>> {
    let pid = node.get_pid().context("the node is not running")?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let data_kib = status
        .lines()
        .find_map(|line| line.strip_prefix("VmData:")?.split_whitespace().next());
    let data_bytes = data_kib.context("no VmData")?.parse::<u64>()? << 10;
    Ok(move |available_mib: u64| {
        let limit = Rlimit {
            current: Some(data_bytes + (available_mib << 20)),
            maximum: None,
        };
        prlimit(Pid::from_raw(pid as i32), Resource::Data, limit)?;
        Ok(())
    })
}

async fn is_leader(node: &LocalNode) -> Result<bool> {
    Ok(node
        .get_status()
        .await?
        .replicas
        .iter()
        .any(|replica| replica.is_leader))
}

#[tokio::test(flavor = "multi_thread")]
async fn full_nodes_refuse_growth_and_still_restart_read_and_delete() -> Result<()> {
    let (mut cluster, session) =
        start_cluster(&[format!("--memory-limit-mib={LIMIT_MIB}")]).await?;
    let (item_count, error) = fill_memory(&session).await?;
    assert_eq!(error.code(), ErrorCode::MemoryFull, "{error}");
    assert!(
        item_count * PAYLOAD_BYTES as u64 > (LIMIT_MIB << 20) / 8,
        "{item_count}"
    );

    let http = reqwest::Client::builder().no_proxy().build()?;
    let url = format!("http://{}", cluster.nodes[0].http_address);
    let points = json!({"points": Value::from_iter((0..15).map(|id| json!({"id": id, "vector": [1, 1], "payload": {"text": "x".repeat(1_000_000)}})))});
    let response = http
        .put(format!("{url}/collections/a/points?timeout=120"))
        .json(&points)
        .send()
        .await?;
    assert_eq!(response.status(), 503);
    assert!(response.headers().contains_key("retry-after"));
    assert_eq!(
        response.json::<Value>().await?["status"]["code"],
        "MEMORY_FULL"
    );
    let metrics = http
        .get(format!("{url}/metrics"))
        .send()
        .await?
        .text()
        .await?;
    assert!(metrics.contains(&format!(
        "raftvec_node_memory_limit_bytes {}",
        LIMIT_MIB << 20
    )));

    for node in &mut cluster.nodes {
        assert!(node.get_memory_usage()?.peak_bytes < LIMIT_MIB << 20);
        node.restart()?;
    }
    cluster.wait_until_ready().await?;
    assert_eq!(session.count(None).await?, item_count);
    let query = Query {
        vector: Some(Vector::new("", &[1.0, 0.0])),
        k: 10,
        ..Query::default()
    };
    assert_eq!(session.query(query).await?.hits.len(), 10);

    // An eighth of the rows is too little for ordinary compaction.
    let mut item_count = item_count;
    while upsert_batch(&session, item_count).await.is_ok() {
        item_count += BATCH_ITEM_COUNT;
    }
    let get_used_bytes = async || {
        Ok::<_, anyhow::Error>(
            cluster.nodes[0]
                .get_status()
                .await?
                .memory
                .context("no memory usage")?
                .used_bytes,
        )
    };
    let used_bytes = get_used_bytes().await?;
    let deleted_count = session
        .delete_by_filter(Filter::match_any("group", [0]))
        .await?
        .affected_count;
    assert_eq!(deleted_count, item_count.div_ceil(8));
    let deleted_bytes = deleted_count * PAYLOAD_BYTES as u64;
    wait_until(TIMEOUT, || async {
        let current_bytes = get_used_bytes().await?;
        ensure!(
            current_bytes + deleted_bytes / 2 < used_bytes,
            "{current_bytes} of {used_bytes} bytes remain"
        );
        Ok(())
    })
    .await?;
    wait_until(TIMEOUT, || async {
        Ok(upsert_batch(&session, item_count).await?)
    })
    .await?;
    for node in &cluster.nodes {
        assert!(node.get_memory_usage()?.peak_bytes < LIMIT_MIB << 20);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_near_its_resource_limit_stops_growth_and_survives() -> Result<()> {
    let (mut cluster, session) = start_cluster(&[]).await?;
    upsert_batch(&session, 0).await?;
    let follower_index = usize::from(is_leader(&cluster.nodes[0]).await?);
    let follower = &mut cluster.nodes[follower_index];
    let set_limit = create_data_limit_setter(follower)?;
    set_limit(LIMIT_MIB)?;

    let (item_count, error) = fill_memory(&session).await?;
    assert_eq!(error.code(), ErrorCode::MemoryFull, "{error}");
    assert!(
        error.message.contains("a follower") || is_leader(follower).await?,
        "{error}"
    );
    // The shard becomes quiescent, so its leader hears nothing of the follower's new limit.
    tokio::time::sleep(Duration::from_secs(11)).await;
    set_limit(2 * LIMIT_MIB)?;
    let grow = || async { Ok(upsert_batch(&session, 0).await?) };
    wait_until(TIMEOUT, grow).await?;
    set_limit(LIMIT_MIB)?;
    assert_eq!(
        session
            .delete_by_filter(Filter::and([]))
            .await?
            .affected_count,
        item_count
    );
    wait_until(TIMEOUT, grow).await?;
    assert_eq!(follower.try_wait()?, None);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn edit_that_exceeds_the_memory_or_its_limit_is_refused_before_it_uses_any() -> Result<()> {
    let (cluster, session) = start_cluster(&[format!("--memory-limit-mib={LIMIT_MIB}")]).await?;
    let create_item = |id: u64| Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0, 1.0])],
        ..Item::default()
    };
    session.upsert((0..600).map(create_item).collect()).await?;
    let set_text = async |item_count| {
        let payload = json!({"text": "x".repeat(1_000_000)}).to_string().into();
        let change = Change::Set(SetPayload {
            payload,
            key: String::new(),
        });
        let result = session
            .edit_payload(Selection::Filter(Filter::has_id(0..item_count)), change)
            .await;
        result
            .map(|response| response.affected_count)
            .map_err(|error| error.code())
    };
    assert_eq!(set_text(600_u64).await, Err(ErrorCode::InvalidArgument));
    assert_eq!(set_text(300).await, Err(ErrorCode::MemoryFull));
    assert_eq!(set_text(10).await, Ok(10));
    for node in &cluster.nodes {
        assert!(node.get_memory_usage()?.peak_bytes < LIMIT_MIB << 20);
    }
    Ok(())
}
