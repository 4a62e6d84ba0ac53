//! `DataStream` clients that send further calls while they read no reply.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::channel::mpsc::{self, Sender};
use futures::{SinkExt, TryStreamExt};
use prost::Message;
use raftvec_api::data_stream_client::DataStreamClient;
use raftvec_api::{
    Call, CallBatch, DataRequest, Projection, ReadRequest, ReplyBatch, Scroll, data_request,
    read_request,
};
use raftvec_harness::LocalNode;
use serde_json::json;
use tonic::Streaming;
use tonic::codegen::Bytes;
use tonic::transport::Endpoint;

use super::requests::create_target;
use super::{check_peak_usage, start_limited_cluster, upsert_payloads};

const CONNECTION_COUNT: usize = 24;
const STREAMS_PER_CONNECTION: usize = 4;

struct StalledStream {
    sender: Sender<CallBatch>,
    receiver: Streaming<ReplyBatch>,
    sent_call_count: u64,
    received_batches: Vec<ReplyBatch>,
}

impl StalledStream {
    /// Returns `false` if the node has ended the stream.
    async fn send_batch(&mut self, request: &Bytes, call_count: u64) -> bool {
        let calls = (1..=call_count).map(|offset| Call {
            id: self.sent_call_count + offset,
            request: request.clone(),
        });
        let batch = CallBatch {
            calls: calls.collect(),
            ..CallBatch::default()
        };
        self.sent_call_count += call_count;
        self.sender.send(batch).await.is_ok()
    }

    /// Reads to the end, checks that exactly the calls up to `last_call_id` have replies, and
    /// returns the number of the later ones.
    async fn count_refused_calls(mut self) -> Result<u64> {
        drop(self.sender);
        let mut batches = self.receiver.try_collect::<Vec<_>>().await?;
        batches.append(&mut self.received_batches);
        let last_call_id = batches.iter().find_map(|batch| batch.last_call_id);
        let last_call_id = last_call_id.context("no batch has a last_call_id")?;
        let replies = batches.iter().flat_map(|batch| &batch.replies);
        let call_ids = replies
            .filter(|reply| !reply.has_more)
            .map(|reply| reply.call_id);
        ensure!(
            BTreeSet::from_iter(call_ids)
                .into_iter()
                .eq(1..=last_call_id),
            "the replies are not those up to last_call_id={last_call_id}"
        );
        Ok(self.sent_call_count - last_call_id)
    }
}

/// Returns streams on which the node cannot send the rest of the response to a scroll.
async fn open_stalled_streams(node: &LocalNode) -> Result<Vec<StalledStream>> {
    let scroll = Scroll {
        limit: 1,
        projection: Some(Projection::new(true, false)),
        ..Scroll::default()
    };
    let read = ReadRequest {
        target: create_target(),
        operation: Some(read_request::Operation::Scroll(scroll)),
        timeout_ms: Some(120_000),
        ..ReadRequest::default()
    };
    let kind = Some(data_request::Kind::Read(read.into()));
    let request = DataRequest { kind }.encode_to_vec().into();
    let endpoint = Endpoint::from_shared(format!("http://{}", node.grpc_address))?;
    let endpoint = endpoint.initial_stream_window_size(32 << 10);
    let mut streams = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let mut client = DataStreamClient::new(endpoint.connect().await?);
        for _ in 0..STREAMS_PER_CONNECTION {
            let (sender, batches) = mpsc::channel(0);
            streams.push(StalledStream {
                sender,
                receiver: client.exchange(batches).await?.into_inner(),
                sent_call_count: 0,
                received_batches: Vec::new(),
            });
        }
    }
    for stream in &mut streams {
        stream.send_batch(&request, 1).await;
        let batch = stream.receiver.message().await?;
        stream.received_batches.extend(batch);
    }
    Ok(streams)
}

/// Each stream sends 3.6 MB, which fit into its HTTP/2 window. Together they exceed the limit.
#[tokio::test(flavor = "multi_thread")]
async fn calls_behind_an_unread_reply_stay_within_the_limit() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    upsert_payloads(&session, 1, |_| json!({"text": "x".repeat(300_000)})).await?;
    let mut streams = open_stalled_streams(&cluster.nodes[0]).await?;
    let malformed_request = Bytes::from(vec![0; 30_000]);
    for stream in &mut streams {
        while stream.sent_call_count < 120 && stream.send_batch(&malformed_request, 4).await {}
    }
    assert_eq!(session.delete(vec![0_u64.into()]).await?.affected_count, 1);
    let mut refused_count = 0;
    for stream in streams {
        refused_count += stream.count_refused_calls().await?;
    }
    check_peak_usage(&cluster)?;
    assert!(refused_count > 0);
    Ok(())
}
