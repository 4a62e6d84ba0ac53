use std::fs;
use std::time::Duration;

use anyhow::Result;
use raftvec_api::{BucketFile, Node, ShardRoute, ShardSnapshot};
use raftvec_client::{GrpcConfig, GrpcConnector};
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};

use crate::BINARY;

const TIMEOUT: Duration = Duration::from_secs(120);

#[tokio::test]
async fn every_backup_call_needs_an_admin_key_for_all_tenants() -> Result<()> {
    let key_file = tempfile::NamedTempFile::new()?;
    let keys = [
        ("read-write-key-0123456789", r#"{"role": "read-write"}"#),
        (
            "tenant-admin-key-0123456789",
            r#"{"role": "admin", "tenants": ["acme"]}"#,
        ),
    ];
    fs::write(
        &key_file,
        keys.map(|(key, permissions)| format!("{key} {permissions}\n"))
            .concat(),
    )?;
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 1))?;
    cluster.nodes[0].arguments = vec![format!("--api-key-file={}", key_file.path().display())];
    cluster.start_nodes()?;
    let node = Node {
        grpc_address: cluster.nodes[0].grpc_address.to_string(),
        ..Node::default()
    };
    let connect = async || Ok(tokio::net::TcpStream::connect(&node.grpc_address).await?);
    wait_until(TIMEOUT, connect).await?;
    for (key, _) in keys {
        let config = GrpcConfig {
            api_key: Some(key.to_owned()),
            ..GrpcConfig::default()
        };
        let mut service = GrpcConnector::new(config)?.get_backup_client(&node)?;
        let statuses = [
            service
                .capture_snapshot(futures::stream::empty())
                .await
                .unwrap_err(),
            service
                .pause_writes(ShardRoute::default())
                .await
                .unwrap_err(),
            service
                .pin_snapshot(ShardRoute::default())
                .await
                .unwrap_err(),
            service
                .read_file(futures::stream::empty())
                .await
                .unwrap_err(),
            service
                .reserve_restore_memory(raftvec_api::RestoreMemoryRequest::default())
                .await
                .unwrap_err(),
            service
                .begin_restore(ShardSnapshot::default())
                .await
                .unwrap_err(),
            service
                .write_file(futures::stream::empty())
                .await
                .unwrap_err(),
            service
                .finish_restore(ShardSnapshot::default())
                .await
                .unwrap_err(),
            service
                .upload_to_bucket(BucketFile::default())
                .await
                .unwrap_err(),
            service
                .verify_in_bucket(BucketFile::default())
                .await
                .unwrap_err(),
            service
                .download_from_bucket(BucketFile::default())
                .await
                .unwrap_err(),
        ];
        assert_eq!(
            statuses.map(|status| status.code()),
            [tonic::Code::PermissionDenied; 11]
        );
    }
    Ok(())
}
