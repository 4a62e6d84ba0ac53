//! A client that reaches only the followers of a shard.

use std::time::Duration;

use anyhow::Result;
use raftvec_api::{CollectionSpec, GenerationSpec, Item, Metric, Vector};
use raftvec_faults::Proxy;
use raftvec_harness::{ClusterOptions, LocalCluster};

use crate::BINARY;

#[tokio::test(flavor = "multi_thread")]
async fn follower_passes_a_write_on_to_a_leader_that_the_client_cannot_reach() -> Result<()> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 3))?;
    let mut proxies = Vec::new();
    for node in &mut cluster.nodes {
        let proxy = Proxy::start(node.grpc_address).await?;
        node.arguments
            .push(format!("--advertise-grpc-addr={}", proxy.address));
        proxies.push(proxy);
    }
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        name: "a".into(),
        generations: vec![GenerationSpec {
            dimension: 1,
            metric: Metric::Dot.into(),
            ..GenerationSpec::default()
        }],
        ..CollectionSpec::default()
    };
    let leader_id = client.create_collection(spec).await?.shards[0].node_ids[0];
    let topology = client.get_topology().await?;
    let leader = topology
        .nodes
        .iter()
        .find(|node| node.id == leader_id)
        .unwrap();
    proxies.retain(|proxy| proxy.address.to_string() != leader.grpc_address);
    assert_eq!(proxies.len(), 2);
    let session = client
        .open_session("a")
        .with_timeout(Duration::from_mins(1));
    for id in 0..2 {
        let item = Item {
            id: Some(id.into()),
            vectors: vec![Vector::new("", &[1.0])],
            ..Item::default()
        };
        session.upsert(vec![item]).await?;
    }
    assert_eq!(session.count(None).await?, 2);
    Ok(())
}
