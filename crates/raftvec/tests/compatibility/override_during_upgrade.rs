//! An override of the catalog in a cluster of two releases.

use anyhow::{Result, ensure};
use raftvec_api::ReplicaStatus;
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use serde_json::{Value, json};

use crate::releases::{RELEASE_0_2, find_release_binary};
use crate::{BINARY, TIMEOUT};

pub async fn wait_for_catalog_replica(
    node: &LocalNode,
    condition: fn(&ReplicaStatus) -> bool,
) -> Result<()> {
    let check_replica = async || {
        let replica = node.get_status().await?.catalog_replica;
        ensure!(replica.as_ref().is_some_and(condition), "{replica:?}");
        Ok(())
    };
    wait_until(TIMEOUT, check_replica).await
}

async fn override_catalog(node: &LocalNode) -> Result<Value> {
    let body = json!({"collection": "", "accept_data_loss": true});
    send_cluster_command(node, "force-rejoin", body).await
}

pub async fn send_cluster_command(node: &LocalNode, command: &str, body: Value) -> Result<Value> {
    let url = format!("http://{}/raftvec/cluster/{command}", node.http_address);
    let client = reqwest::Client::builder().no_proxy().build()?;
    Ok(client.post(url).json(&body).send().await?.json().await?)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn catalog_override_has_no_effect_until_the_running_voters_are_upgraded() -> Result<()> {
    let previous_binary = find_release_binary(RELEASE_0_2.name)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(previous_binary, 3)).await?;
    let nodes = &mut cluster.nodes;
    for node in nodes.iter() {
        wait_for_catalog_replica(node, |replica| replica.phase == "serving").await?;
    }
    nodes[1].kill()?;
    nodes[0].kill()?;
    nodes[0].wipe_disk()?;
    nodes[0].binary = BINARY.into();
    nodes[0].start()?;
    wait_for_catalog_replica(&nodes[0], |replica| replica.is_blocked_by_rejoin_rule).await?;

    let response = override_catalog(&nodes[2]).await?;
    assert_eq!(response["result"]["replica_count"], 0, "{response}");
    // The command has no effect, and no error, if a status request to node 2 times out.
    let check_refusal = async || {
        let response = override_catalog(&nodes[0]).await?.to_string();
        ensure!(response.contains("needs release 0.3.0"), "{response}");
        Ok(())
    };
    wait_until(TIMEOUT, check_refusal).await?;

    nodes[2].binary = BINARY.into();
    nodes[2].restart()?;
    let check_override = async || {
        let response = override_catalog(&nodes[0]).await?;
        ensure!(
            response["result"]["replica_count"].as_u64() > Some(0),
            "{response}"
        );
        Ok(())
    };
    wait_until(TIMEOUT, check_override).await?;
    wait_for_catalog_replica(&nodes[0], |replica| replica.phase == "serving").await
}
