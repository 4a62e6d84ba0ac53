//! Indexes, edits and restores, whose size on the replicas does not follow from their request.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::{CollectionSpec, Error, ErrorCode, Filter, GenerationSpec, SetPayload};
use raftvec_client::Session;
use raftvec_harness::{LocalCluster, wait_until};
use serde_json::{Value, json};

use super::{
    LIMIT_MIB, PAYLOAD_BYTES, TIMEOUT, check_peak_usage, is_leader, start_limited_cluster,
    start_nodes, upsert_batch, upsert_payloads,
};
use crate::{assert_command_fails, run_command};

const EDITED_ITEM_COUNT: u64 = 1_000;

pub(super) async fn create_collection(
    cluster: &LocalCluster,
    name: &str,
    shard_count: u32,
) -> Result<Session> {
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        name: name.into(),
        generations: vec![GenerationSpec {
            dimension: 2,
            ..GenerationSpec::default()
        }],
        shard_count,
        ..CollectionSpec::default()
    };
    client.create_collection(spec).await?;
    Ok(client.open_session(name).with_timeout(TIMEOUT))
}

/// Adds `byte_count` to the payloads of [`EDITED_ITEM_COUNT`] items in total.
async fn enlarge_payloads(session: &Session, byte_count: u64) -> Result<(), Error> {
    let payload =
        json!({"is_edited": true, "text": "x".repeat((byte_count / EDITED_ITEM_COUNT) as usize)});
    let change = Change::Set(SetPayload {
        payload: payload.to_string().into(),
        key: String::new(),
    });
    session
        .edit_payload(Selection::Filter(Filter::and([])), change)
        .await
        .map(drop)
}

/// Returns the least memory that a node has below its growth limit, whether or not it is reserved.
async fn measure_available_bytes(cluster: &LocalCluster) -> Result<u64> {
    let mut available_bytes = u64::MAX;
    for node in &cluster.nodes {
        let memory = node.get_status().await?.memory.unwrap_or_default();
        available_bytes =
            available_bytes.min(memory.growth_limit_bytes.saturating_sub(memory.used_bytes));
    }
    Ok(available_bytes)
}

/// Returns once the only node of `cluster` has no runnable index thread in several samples. Their
/// CPU time would be low on a loaded machine too.
async fn wait_until_idle(cluster: &LocalCluster) -> Result<()> {
    let pid = cluster.nodes[0]
        .get_pid()
        .context("the node is not running")?;
    wait_until(TIMEOUT, || async {
        for _ in 0..4 {
            tokio::time::sleep(Duration::from_millis(500)).await;
            for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
                let status =
                    std::fs::read_to_string(thread?.path().join("stat")).unwrap_or_default();
                ensure!(
                    !status.contains("(index-") || !status.contains(") R "),
                    "an index thread is runnable"
                );
            }
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn payload_index_that_exceeds_the_memory_stays_unbuilt_and_filters_scan() -> Result<()> {
    let (mut cluster, session) = start_limited_cluster(1).await?;
    upsert_payloads(
        &session,
        10_000,
        |id| json!({"readers": Value::from_iter(id * 400..(id + 1) * 400)}),
    )
    .await?;
    let url = format!(
        "http://{}/collections/a/index?timeout=120",
        cluster.nodes[0].http_address
    );
    let request = reqwest::Client::builder().no_proxy().build()?.put(url);
    let body = json!({"field_name": "readers", "field_schema": "integer"});
    request.json(&body).send().await?.error_for_status()?;
    for first_id in [10_000, 20_000] {
        assert_eq!(
            session
                .count(Some(Filter::match_any("readers", [5, 405])))
                .await?,
            2
        );
        wait_until_idle(&cluster).await?;
        check_peak_usage(&cluster)?;
        upsert_batch(&session, first_id).await?;
        cluster.nodes[0].restart()?;
        cluster.wait_until_ready().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn leaders_do_not_promise_the_same_memory_to_concurrent_edits() -> Result<()> {
    let (cluster, session) = start_limited_cluster(3).await?;
    let sessions = [
        session,
        create_collection(&cluster, "b", 1).await?,
        create_collection(&cluster, "c", 1).await?,
    ];
    for node in &cluster.nodes {
        wait_until(TIMEOUT, || async {
            ensure!(is_leader(node).await?, "node {} leads no shard", node.name);
            Ok(())
        })
        .await?;
    }
    for session in &sessions {
        upsert_payloads(session, EDITED_ITEM_COUNT, |_| json!({})).await?;
    }
    let available_bytes = measure_available_bytes(&cluster).await?;
    // An edit reserves twice its size, so there is no room for a second.
    let results = join_all(
        sessions
            .iter()
            .map(|session| enlarge_payloads(session, available_bytes / 5 * 2)),
    )
    .await;
    assert!(results.iter().flatten().count() <= 1, "{results:?}");
    for (session, result) in sessions.iter().zip(&results) {
        let edited_count = session
            .count(Some(Filter::match_any("is_edited", [true])))
            .await?;
        let expected_count = match result.as_ref().map_err(Error::code) {
            Ok(()) => EDITED_ITEM_COUNT,
            Err(ErrorCode::MemoryFull | ErrorCode::Overloaded) => 0,
            Err(_) => panic!("{result:?}"),
        };
        assert_eq!(edited_count, expected_count);
    }
    // No reservation remains.
    let unedited_session = &sessions[usize::from(results[0].is_ok())];
    wait_until(TIMEOUT, || async {
        let available_bytes = measure_available_bytes(&cluster).await?;
        Ok(enlarge_payloads(unedited_session, available_bytes / 5 * 2).await?)
    })
    .await?;
    check_peak_usage(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn node_starts_with_committed_edits_that_exceed_its_memory() -> Result<()> {
    let (mut cluster, session) = start_nodes(1, &[]).await?;
    let mut sessions = vec![session];
    for name in ["b", "c", "d", "e"] {
        sessions.push(create_collection(&cluster, name, 1).await?);
    }
    for session in &sessions {
        upsert_payloads(session, EDITED_ITEM_COUNT, |_| json!({})).await?;
        enlarge_payloads(session, (LIMIT_MIB << 20) / 2).await?;
    }
    let limit_mib = 2 * LIMIT_MIB;
    cluster.nodes[0]
        .arguments
        .push(format!("--memory-limit-mib={limit_mib}"));
    // The first start replays the log, and the second loads the snapshots that the first has saved.
    for _ in 0..2 {
        cluster.nodes[0].restart()?;
        cluster.wait_until_ready().await?;
        for session in &sessions {
            assert_eq!(
                session
                    .count(Some(Filter::match_any("is_edited", [true])))
                    .await?,
                EDITED_ITEM_COUNT
            );
        }
        let memory = cluster.nodes[0]
            .get_status()
            .await?
            .memory
            .unwrap_or_default();
        assert!(
            (1..limit_mib << 20).contains(&memory.used_bytes),
            "{memory:?}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_is_refused_unless_it_fits_on_every_voter() -> Result<()> {
    let (cluster, session) =
        start_nodes(4, &[format!("--memory-limit-mib={}", 2 * LIMIT_MIB)]).await?;
    upsert_payloads(
        &session,
        9_000,
        |_| json!({"text": "x".repeat(PAYLOAD_BYTES)}),
    )
    .await?;
    let directory = tempfile::tempdir()?;
    let arguments = format!(
        "{} --url=http://{}",
        directory.path().join("backups").display(),
        cluster.nodes[0].http_address
    );
    run_command(&format!("backup a {arguments}")).await?;
    assert_command_fails(&format!("restore {arguments} --collection=b"), "is full").await;
    Ok(upsert_batch(&session, 9_000).await?)
}
