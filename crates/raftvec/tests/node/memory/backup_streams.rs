//! Streams of the `Backup` service whose caller does not read.

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use raftvec_api::backup_client::BackupClient;
use raftvec_api::{CaptureRequest, Error, ErrorCode, FileChunk, ShardRoute};
use raftvec_backup::messages::{decode_manifest, encode_file_id};
use serde_json::json;
use tokio::time::timeout;

use super::requests::connect_channel;
use super::{
    LIMIT_MIB, PAYLOAD_BYTES, TIMEOUT, check_peak_usage, start_limited_cluster, upsert_payloads,
};

const CHUNK_BYTES: u32 = 1 << 20;

#[tokio::test(flavor = "multi_thread")]
async fn stalled_file_readers_are_refused_at_the_limit_and_a_paced_reader_waits() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    upsert_payloads(
        &session,
        500,
        |_| json!({"text": "x".repeat(PAYLOAD_BYTES)}),
    )
    .await?;
    let connect = || anyhow::Ok(BackupClient::new(connect_channel(&cluster.nodes[0])?));
    let route = ShardRoute {
        collection_uuid: session.get_token().context("no token")?.collection_uuid,
        ..ShardRoute::default()
    };
    let capture_requests = [false, false, true].map(|save| CaptureRequest {
        route: Some(route.clone()),
        save,
        verifies_shard_count: true,
        max_cluster_version: raftvec_api::MAX_CLUSTER_VERSION,
    });
    let mut pin = (connect()?
        .capture_snapshot(stream::iter(capture_requests))
        .await?)
        .into_inner();
    pin.message().await?;
    let snapshot = pin.message().await?.and_then(|response| response.snapshot);
    let manifest = decode_manifest(&snapshot.context("no snapshot")?)?;
    let files = manifest.contents.files.iter().map(|entry| entry.file);
    let header = FileChunk {
        route: Some(route),
        file: files.max_by_key(|file| file.length).map(encode_file_id),
        ..FileChunk::default()
    };
    let chunk_request = FileChunk {
        requested_bytes: CHUNK_BYTES,
        ..FileChunk::default()
    };
    let mut stalled_calls = Vec::new();
    let refusal = loop {
        // Each holds at least two chunks.
        assert!(
            (stalled_calls.len() as u64) < LIMIT_MIB / 2,
            "no stream was refused"
        );
        let requests = stream::iter([header.clone()])
            .chain(stream::repeat(chunk_request.clone()).take(16))
            .chain(stream::pending());
        match connect()?.read_file(requests).await {
            Ok(call) => stalled_calls.push(call),
            Err(status) => break Error::from(status),
        }
    };
    assert_eq!(refusal.code(), ErrorCode::Overloaded, "{refusal}");
    check_peak_usage(&cluster)?;

    let (sender, requests) = futures::channel::mpsc::unbounded();
    sender.unbounded_send(header)?;
    let mut client = connect()?;
    let paced_call = tokio::spawn(async move { client.read_file(requests).await });
    assert_eq!(session.count(None).await?, 500);
    drop(stalled_calls);
    let mut chunks = timeout(TIMEOUT, paced_call).await???.into_inner();
    sender.unbounded_send(chunk_request)?;
    let chunk = chunks.message().await?.context("no chunk")?;
    assert_eq!(chunk.data.len(), CHUNK_BYTES as usize);
    Ok(())
}
