use anyhow::Result;
use futures::{TryStreamExt, stream};
use prost::Message;
use raftvec_api::data_stream_client::DataStreamClient;
use raftvec_api::{
    Call, CallBatch, DataRequest, DataResponse, ErrorCode, Node, Reply, WriteRequest, data_request,
    data_response,
};
use raftvec_client::{GrpcConfig, GrpcConnector, NodeConnector, build_channel};
use raftvec_harness::{ClusterOptions, LocalCluster};
use tonic::{Code, Status};

use crate::BINARY;

/// Sends `requests` in one batch on a stream of their own.
async fn exchange_batch(
    cluster: &LocalCluster,
    requests: Vec<Vec<u8>>,
) -> Result<Vec<Reply>, Status> {
    let calls = (1..).zip(requests).map(|(id, request)| Call {
        id,
        request: request.into(),
    });
    let batch = CallBatch {
        calls: calls.collect(),
        ..CallBatch::default()
    };
    let channel = build_channel(&cluster.nodes[0].grpc_address.to_string(), None, None)?;
    let response = DataStreamClient::new(channel)
        .exchange(stream::iter([batch]))
        .await?;
    response
        .into_inner()
        .map_ok(|batch| batch.replies)
        .try_concat()
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_batch_ends_its_stream_and_each_bad_call_gets_an_error() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
    let result = exchange_batch(&cluster, vec![vec![0; 128 << 10]]).await;
    assert_eq!(result.unwrap_err().code(), Code::OutOfRange);

    let empty_read = DataRequest {
        kind: Some(data_request::Kind::Read(Box::default())),
    };
    let (requests, expected_messages): (Vec<_>, Vec<_>) = [
        (vec![0xff], "request is malformed"),
        (Vec::new(), "request has neither read nor write"),
        (empty_read.encode_to_vec(), "target is missing"),
    ]
    .into_iter()
    .unzip();
    let replies = exchange_batch(&cluster, requests).await?;
    assert_eq!(replies.len(), expected_messages.len());
    for reply in replies {
        let Some(data_response::Kind::Error(error)) = DataResponse::decode(reply.fragment)?.kind
        else {
            panic!("call_id={} has no error", reply.call_id);
        };
        assert_eq!(error.code(), ErrorCode::InvalidArgument);
        assert!(
            error
                .message
                .starts_with(expected_messages[reply.call_id as usize - 1]),
            "{error}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn write_on_a_stream_that_breaks_has_an_unknown_outcome() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
    let node = Node {
        grpc_address: cluster.nodes[0].grpc_address.to_string(),
        ..Node::default()
    };
    let connector = GrpcConnector::new(GrpcConfig::default())?;
    let send_write = async || {
        connector
            .write(&node, WriteRequest::default())
            .await
            .unwrap_err()
            .code()
    };
    assert_eq!(send_write().await, ErrorCode::InvalidArgument);

    // The keepalive timeout ends the stream after the write has been sent.
    cluster.nodes[0].pause()?;
    assert_eq!(send_write().await, ErrorCode::OutcomeUnknown);
    Ok(())
}
