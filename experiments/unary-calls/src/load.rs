//! A closed loop of queries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::try_join_all;
use raftvec_api::{Node, Query, ReadRequest, Vector, read_request, read_response};
use raftvec_client::{GrpcConfig, GrpcConnector, NodeConnector};

use crate::{ADDRESS, get_cpu_time};

const DURATION: Duration = Duration::from_secs(3);
/// One connection cannot carry enough unary calls to saturate the server.
const UNARY_CONNECTION_COUNT: usize = 4;

fn build_node() -> Node {
    Node {
        grpc_address: ADDRESS.into(),
        ..Node::default()
    }
}

pub async fn measure_queries(use_unary_calls: bool, concurrency: usize) -> Result<()> {
    let config = GrpcConfig {
        use_unary_calls,
        ..GrpcConfig::default()
    };
    let connection_count = if use_unary_calls {
        UNARY_CONNECTION_COUNT
    } else {
        1
    };
    let connectors = (0..connection_count)
        .map(|_| GrpcConnector::new(config.clone()).map(Arc::new))
        .collect::<Result<Vec<_>, _>>()?;
    let initial_server_time = fetch_server_cpu_time(&connectors[0]).await?;
    let initial_client_time = get_cpu_time();
    let callers = connectors.iter().cycle().take(concurrency);
    let counts =
        try_join_all(callers.map(|connector| tokio::spawn(send_queries(connector.clone()))));
    let query_count: u32 = counts.await?.into_iter().sum::<Result<_>>()?;
    println!(
        "queries_per_s={} client_cpu={:.1?} server_cpu={:.1?}",
        u64::from(query_count) / DURATION.as_secs(),
        (get_cpu_time() - initial_client_time) / query_count,
        (fetch_server_cpu_time(&connectors[0]).await? - initial_server_time) / query_count,
    );
    Ok(())
}

async fn send_queries(connector: Arc<GrpcConnector>) -> Result<u32> {
    let query = Query {
        vector: Some(Vector::new("", &[1.0; 128])),
        ..Query::default()
    };
    let request = ReadRequest {
        operation: Some(read_request::Operation::Query(query)),
        ..ReadRequest::default()
    };
    let (node, start, mut query_count) = (build_node(), Instant::now(), 0);
    while start.elapsed() < DURATION {
        connector.read(&node, request.clone(), None).await?;
        query_count += 1;
    }
    Ok(query_count)
}

async fn fetch_server_cpu_time(connector: &GrpcConnector) -> Result<Duration> {
    match connector
        .read(&build_node(), ReadRequest::default(), None)
        .await?
        .result
    {
        Some(read_response::Result::Count(nanoseconds)) => Ok(Duration::from_nanos(nanoseconds)),
        result => bail!("result={result:?} is not a count"),
    }
}
