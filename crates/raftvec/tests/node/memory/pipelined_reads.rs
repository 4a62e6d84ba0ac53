//! Clients that send more calls at once than a full node has memory for, and read all responses.

use anyhow::Result;
use futures::future::join_all;
use raftvec_api::data_client::DataClient;
use raftvec_api::read_request::Operation;
use raftvec_api::{Get, ReadRequest};

use super::requests::{connect_channel, create_target};
use super::{check_peak_usage, fill_memory, start_limited_cluster};

const CALL_COUNT: usize = 3_000;

#[tokio::test(flavor = "multi_thread")]
async fn full_node_answers_small_reads_that_are_pipelined_on_one_connection() -> Result<()> {
    let (cluster, session) = start_limited_cluster(1).await?;
    fill_memory(&session).await?;
    let node = &cluster.nodes[0];
    let client = DataClient::new(connect_channel(node)?);
    let request = ReadRequest {
        target: create_target(),
        operation: Some(Operation::Get(Get {
            ids: vec![u64::MAX.into()],
            ..Get::default()
        })),
        timeout_ms: Some(120_000),
        ..ReadRequest::default()
    };
    let send_read = async || client.clone().read(request.clone()).await;
    send_read().await?;
    for _ in 0..5 {
        node.pause()?;
        let mut calls = Vec::from_iter(
            (0..CALL_COUNT).map(|_| Box::pin(futures::future::maybe_done(send_read()))),
        );
        // The calls accumulate in the socket of the paused node.
        for _ in 0..100 {
            for call in &mut calls {
                _ = futures::poll!(call);
            }
            tokio::task::yield_now().await;
        }
        node.resume()?;
        join_all(&mut calls).await;
        let errors = calls
            .iter_mut()
            .filter_map(|call| call.as_mut().take_output()?.err());
        // On a busy machine, the queues can refuse a call.
        let refusals =
            Vec::from_iter(errors.filter(|status| !status.message().contains("wait for a thread")));
        assert!(
            refusals.is_empty(),
            "{} calls failed: {}",
            refusals.len(),
            refusals[0]
        );
    }
    check_peak_usage(&cluster)
}
