//! Streams of the `Backup` service whose caller does not read.

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use raftvec_api::backup_client::BackupClient;
use raftvec_api::{
    BucketFile, CaptureRequest, CaptureResponse, Error, ErrorCode, FileChunk, ShardRoute,
};
use raftvec_backup::messages::{decode_manifest, encode_file_id};
use raftvec_client::Session;
use raftvec_harness::{LocalCluster, LocalS3};
use serde_json::json;
use tokio::time::timeout;
use tonic::{Response, Streaming};

use super::requests::connect_channel;
use super::{
    LIMIT_MIB, PAYLOAD_BYTES, TIMEOUT, check_peak_usage, start_limited_cluster, upsert_payloads,
};

const CHUNK_BYTES: u32 = 1 << 20;

fn create_chunk_request() -> FileChunk {
    FileChunk {
        requested_bytes: CHUNK_BYTES,
        ..FileChunk::default()
    }
}

/// Stalls readers of a file until one is refused. Returns the file's header, the call that pins it, and the readers.
async fn stall_readers(
    cluster: &LocalCluster,
    session: &Session,
) -> Result<(
    FileChunk,
    Streaming<CaptureResponse>,
    Vec<Response<Streaming<FileChunk>>>,
)> {
    upsert_payloads(session, 500, |_| json!({"text": "x".repeat(PAYLOAD_BYTES)})).await?;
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
    let mut stalled_calls = Vec::new();
    let refusal = loop {
        // Each holds at least two chunks.
        assert!(
            (stalled_calls.len() as u64) < LIMIT_MIB / 2,
            "no stream was refused"
        );
        let requests = stream::iter([header.clone()])
            .chain(stream::repeat(create_chunk_request()).take(16))
            .chain(stream::pending());
        match connect()?.read_file(requests).await {
            Ok(call) => stalled_calls.push(call),
            Err(status) => break Error::from(status),
        }
    };
    assert_eq!(refusal.code(), ErrorCode::Overloaded, "{refusal}");
    check_peak_usage(cluster)?;
    Ok((header, pin, stalled_calls))
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_file_readers_are_refused_at_the_limit_and_a_paced_reader_waits() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    let (header, _pin, stalled_calls) = stall_readers(&cluster, &session).await?;
    let (sender, requests) = futures::channel::mpsc::unbounded();
    sender.unbounded_send(header)?;
    let mut client = BackupClient::new(connect_channel(&cluster.nodes[0])?);
    let paced_call = tokio::spawn(async move { client.read_file(requests).await });
    assert_eq!(session.count(None).await?, 500);
    drop(stalled_calls);
    let mut chunks = timeout(TIMEOUT, paced_call).await???.into_inner();
    sender.unbounded_send(create_chunk_request())?;
    let chunk = chunks.message().await?.context("no chunk")?;
    assert_eq!(chunk.data.len(), CHUNK_BYTES as usize);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_to_a_bucket_fails_instead_of_waiting_forever_for_memory() -> Result<()> {
    let (mut cluster, session) = start_limited_cluster(1).await?;
    let server = LocalS3::start().await?;
    cluster.nodes[0].environment = server.list_environment()?;
    cluster.nodes[0].restart()?;
    cluster.wait_until_ready().await?;
    let (header, _pin, _stalled_calls) = stall_readers(&cluster, &session).await?;
    let mut client = BackupClient::new(connect_channel(&cluster.nodes[0])?);
    // A waiting reader takes the memory that a refusal has just missed.
    let mut readers = Vec::new();
    for _ in 0..8 {
        let (mut client, requests) = (
            client.clone(),
            stream::iter([header.clone()]).chain(stream::pending()),
        );
        readers.push(tokio::spawn(
            async move { client.read_file(requests).await },
        ));
    }
    let request = BucketFile {
        route: header.route,
        file: header.file,
        url: format!("s3://{}/items", LocalS3::BUCKET),
        ..BucketFile::default()
    };
    let upload_until_failure = async {
        loop {
            if let Err(status) = client.upload_to_bucket(request.clone()).await {
                break Error::from(status);
            }
        }
    };
    let error = timeout(TIMEOUT, upload_until_failure).await?;
    assert!(error.message.contains("bytes of memory for"), "{error}");
    Ok(())
}
