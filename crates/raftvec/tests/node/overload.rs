use anyhow::{Context, Result};
use futures::future::join_all;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::data_client::DataClient;
use raftvec_api::{
    CollectionSpec, Error, ErrorCode, Filter, GenerationSpec, Item, PingRequest, ShardRoute,
    Target, Upsert, Vector, WriteRequest, write_request,
};
use raftvec_client::build_channel;
use raftvec_harness::{ClusterOptions, LocalCluster};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::BINARY;

const WRITE_COUNT: u64 = 256;
const BATCH_ITEM_COUNT: u64 = 2;

/// Sends twice the node's budget of request bytes at once, without the client's retries.
#[tokio::test(flavor = "multi_thread")]
async fn burst_is_partly_refused_and_refused_writes_have_no_effect() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
    let client = cluster.connect()?;
    let generations = vec![GenerationSpec {
        dimension: 1,
        ..GenerationSpec::default()
    }];
    let collection = client
        .create_collection(CollectionSpec {
            name: "a".into(),
            generations,
            ..CollectionSpec::default()
        })
        .await?;
    let session = client
        .open_session("a")
        .with_timeout(std::time::Duration::from_secs(120));
    let route = ShardRoute::new(collection.uuid, 0);
    let target = Target {
        collection: "a".into(),
        tenant: String::new(),
        route: Some(route),
    };
    let template = Item {
        vectors: vec![Vector::new("", &[1.0])],
        payload: format!(r#"{{"text":"{}"}}"#, "x".repeat(1_000_000)).into(),
        ..Item::default()
    };
    let list_ids =
        |write_index: u64| write_index * BATCH_ITEM_COUNT..(write_index + 1) * BATCH_ITEM_COUNT;
    let create_batch = |write_index| {
        list_ids(write_index)
            .map(|id| Item {
                id: Some(id.into()),
                ..template.clone()
            })
            .collect()
    };
    session.upsert(create_batch(WRITE_COUNT)).await?;

    let results = join_all((0..WRITE_COUNT).map(async |write_index| {
        let channel = build_channel(&cluster.nodes[0].grpc_address.to_string(), None, None)?;
        let operation = write_request::Operation::Upsert(Upsert {
            items: create_batch(write_index),
        });
        let request = WriteRequest {
            target: Some(target.clone()),
            write_id: None,
            operation: Some(operation),
            timeout_ms: None,
        };
        DataClient::new(channel)
            .write(request)
            .await
            .map_err(Error::from)
    }))
    .await;

    session.upsert(create_batch(WRITE_COUNT)).await?;
    let mut overloaded_count = 0;
    for (write_index, result) in (0..).zip(results) {
        let stored_count = session
            .count(Some(Filter::has_id(list_ids(write_index))))
            .await?;
        match result {
            Ok(_) => assert_eq!(stored_count, BATCH_ITEM_COUNT),
            Err(error) if error.is_refusal() => {
                assert_eq!(
                    (error.code(), stored_count),
                    (ErrorCode::Overloaded, 0),
                    "{error}"
                );
                overloaded_count += 1;
            }
            Err(_) => assert!([0, BATCH_ITEM_COUNT].contains(&stored_count)),
        }
    }
    assert!(
        (1..WRITE_COUNT).contains(&overloaded_count),
        "{overloaded_count}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_port_accepts_connections_after_idle_clients_have_used_their_share() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
    let node = &cluster.nodes[0];
    let pid = node.get_pid().context("the node is not running")?;
    let limit = Rlimit {
        current: Some(400),
        maximum: Some(400),
    };
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limit)?;
    let mut connections = Vec::new();
    loop {
        let mut connection = TcpStream::connect(node.http_address).await?;
        _ = connection
            .write_all(b"GET /livez HTTP/1.1\r\nhost: a\r\n\r\n")
            .await;
        if connection.read_u8().await.is_err() {
            break;
        }
        connections.push(connection);
    }
    let mut peers = Vec::new();
    for _ in 0..16 {
        let mut peer = AdminClient::new(build_channel(&node.peer_address.to_string(), None, None)?);
        peer.ping(PingRequest::default()).await?;
        peers.push(peer);
    }
    Ok(())
}
