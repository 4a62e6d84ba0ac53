//! A node does not run beside one of a release before 0.4.0.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use prost::Message;
use raftvec_api::{CLUSTER_VERSION_3, FULL_STOP_UPGRADE_STEP, MAX_CLUSTER_VERSION, NodeStatus};
use raftvec_transport::{Handler, Service, TransportError, decode_message, encode_message};
use tokio::time::sleep;
use uuid::Uuid;

use crate::overrides::SETTLING_TIME;
use crate::test_cluster::{TestCluster, create_spec};

const DISCOVER_VARIANT_INDEX: u32 = 1;
const GET_STATUS_VARIANT_INDEX: u32 = 3;

/// Reports the cluster version of release 0.3.0.
struct OldReleaseHandler {
    handler: Arc<dyn Handler>,
    answers_status: bool,
}

#[async_trait]
impl Handler for OldReleaseHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let (_cluster_id, variant_index): (Option<Uuid>, u32) = decode_message(&request)?;
        let response = self.handler.handle(request).await?;
        Ok(match variant_index {
            DISCOVER_VARIANT_INDEX => {
                let prefix = response.strip_suffix(&[MAX_CLUSTER_VERSION as u8]);
                prefix.map_or(response.clone(), |prefix| {
                    [prefix, &[CLUSTER_VERSION_3 as u8]].concat().into()
                })
            }
            GET_STATUS_VARIANT_INDEX if self.answers_status => {
                let result: Result<Bytes, Bytes> = decode_message(&response)?;
                let status = NodeStatus {
                    max_cluster_version: CLUSTER_VERSION_3,
                    ..NodeStatus::decode(result.unwrap()).unwrap()
                };
                encode_message(&Ok::<_, ()>(status.encode_to_vec()))
            }
            GET_STATUS_VARIANT_INDEX => return Err(TransportError::Rejected("busy".into())),
            _ => response,
        })
    }
}

fn simulate_old_release(cluster: &TestCluster, index: usize, answers_status: bool) {
    let handler = Arc::new(OldReleaseHandler {
        handler: cluster.get_process(index).get_handler(Service::Cluster),
        answers_status,
    });
    let address = &cluster.nodes[index].config.peer_address;
    (cluster.network).register_handler(address, Service::Cluster, handler);
}

#[tokio::test(start_paused = true)]
async fn node_exits_beside_a_release_before_0_4_and_serves_once_all_are_upgraded() {
    let mut cluster = TestCluster::new(3, 3, 0);
    cluster.start_nodes();
    simulate_old_release(&cluster, 2, false);
    cluster.get_process(0).init_cluster().await.unwrap();
    sleep(SETTLING_TIME).await;
    let process = cluster.get_process(0);
    assert_eq!(process.get_cluster_version(), CLUSTER_VERSION_3);
    assert!(!process.is_ready());
    let result = process.create_collection(create_spec("items", 1, 3)).await;
    assert!(result.unwrap_err().message.contains(FULL_STOP_UPGRADE_STEP));

    simulate_old_release(&cluster, 2, true);
    for index in [0, 1] {
        let message = cluster.nodes[index].wait_for_fatal_error().await;
        assert!(
            message.contains("n002") && message.contains(FULL_STOP_UPGRADE_STEP),
            "{message}"
        );
    }
    cluster.kill_nodes([0, 1]).await;
    cluster.nodes[0].start();
    let message = cluster.nodes[0].wait_for_fatal_error().await;
    assert!(message.contains(FULL_STOP_UPGRADE_STEP), "{message}");
    assert_eq!(
        cluster.get_process(0).get_node_id(),
        None,
        "it has opened its replicas"
    );

    cluster.kill_nodes(0..3).await;
    cluster.start_nodes();
    sleep(SETTLING_TIME).await;
    assert_eq!(
        cluster.get_process(0).get_cluster_version(),
        MAX_CLUSTER_VERSION
    );
    cluster.create_collection("items", 1, 3).await;
}
