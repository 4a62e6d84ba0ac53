//! Nodes that download or load their replicas under a resource limit.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result};
use raftvec_harness::LocalNode;
use serde_json::json;

use super::stored_data::create_collection;
use super::{PAYLOAD_BYTES, start_cluster, start_nodes, upsert_batch, upsert_payloads};
use crate::BINARY;

const DATA_LIMIT_BYTES: u64 = 512 << 20;
const SHARD_COUNT: u32 = 24;
const ITEM_COUNT: u64 = 500;

/// Sets the `RLIMIT_DATA` of the node's later processes from their start.
pub(super) fn set_initial_data_limit(node: &mut LocalNode) -> Result<()> {
    node.binary = node.log_path.with_extension("sh");
    let limit_kib = DATA_LIMIT_BYTES >> 10;
    let script = format!("#!/bin/sh\nulimit -d {limit_kib} && exec '{BINARY}' \"$@\"\n");
    fs::write(&node.binary, script)?;
    Ok(fs::set_permissions(
        &node.binary,
        fs::Permissions::from_mode(0o700),
    )?)
}

fn count_threads(node: &LocalNode, name_prefix: &str) -> Result<usize> {
    let pid = node.get_pid().context("the node is not running")?;
    let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    let names = threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok());
    Ok(names.filter(|name| name.starts_with(name_prefix)).count())
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_resource_limit_returns_empty_and_has_memory_for_writes() -> Result<()> {
    let (mut cluster, _) = start_cluster(&["--recovery-budget-ms=1".into()]).await?;
    let session = create_collection(&cluster, "b", SHARD_COUNT).await?;
    let create_payload = |_| json!({"text": "x".repeat(PAYLOAD_BYTES)});
    upsert_payloads(&session, ITEM_COUNT, create_payload).await?;

    let node = &mut cluster.nodes[2];
    node.kill()?;
    node.wipe_disk()?;
    set_initial_data_limit(node)?;
    node.start()?;
    node.wait_until_ready().await?;

    // Idle threads remain for 10 s. The node has a worker for each of its two cores too.
    let thread_count = count_threads(node, "bulk")?;
    assert!(thread_count <= 8 + 2, "thread_count={thread_count}");
    let memory = node.get_status().await?.memory.context("no memory usage")?;
    assert!(memory.used_bytes < memory.growth_limit_bytes, "{memory:?}");
    upsert_batch(&session, ITEM_COUNT).await?;
    assert_eq!(node.try_wait()?, None);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_resource_limit_restarts_many_shards_on_few_threads() -> Result<()> {
    const SHARD_COUNT: u32 = 200;
    let (mut cluster, _) = start_nodes(1, &["--recovery-budget-ms=1".into()]).await?;
    let session = create_collection(&cluster, "b", SHARD_COUNT).await?;
    let create_payload = |_| json!({"text": "x".repeat(PAYLOAD_BYTES)});
    upsert_payloads(&session, ITEM_COUNT, create_payload).await?;

    let node = &mut cluster.nodes[0];
    set_initial_data_limit(node)?;
    node.restart()?;
    node.wait_until_ready().await?;
    upsert_payloads(&session, ITEM_COUNT, create_payload).await?;

    // The pool, the threads that its saves start, and two workers.
    let thread_count = count_threads(node, "tokio")?;
    assert!(thread_count <= 16 + 4 + 2, "thread_count={thread_count}");
    assert_eq!(session.count(None).await?, ITEM_COUNT);
    assert_eq!(node.try_wait()?, None);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn mapped_files_count_toward_the_resource_limit_before_their_relocation() -> Result<()> {
    let (mut cluster, session) = start_nodes(1, &["--recovery-budget-ms=1".into()]).await?;
    let create_payload = |_| json!({"text": "x".repeat(PAYLOAD_BYTES)});
    upsert_payloads(&session, 12_000, create_payload).await?;

    let node = &mut cluster.nodes[0];
    set_initial_data_limit(node)?;
    node.restart()?;
    node.wait_until_ready().await?;
    let memory = node.get_status().await?.memory.context("no memory usage")?;
    assert!(memory.limit_bytes < DATA_LIMIT_BYTES, "{memory:?}");
    Ok(())
}
