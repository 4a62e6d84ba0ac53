use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::{ErrorCode, GetNodeStatusRequest};
use raftvec_client::{Client, GrpcConfig, build_channel};
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use reqwest::StatusCode;
use serde_json::json;
use tonic::transport::{Certificate, ClientTlsConfig, Identity};

use crate::{BINARY, assert_command_fails, run_command};

#[tokio::test]
async fn node_refuses_other_addresses_without_both_credentials() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().display();
    run_command(&format!("certs --output-dir {path} localhost")).await?;
    let flags = ["--http-addr", "--grpc-addr", "--peer-addr"];
    for credentials in [
        String::new(),
        format!("--tls-dir {path}/localhost"),
        format!("--api-key-file {path}/api-key"),
    ] {
        for open_flag in flags {
            let addresses = flags.map(|flag| {
                format!(
                    "{flag} {}:0",
                    if flag == open_flag {
                        "0.0.0.0"
                    } else {
                        "127.0.0.1"
                    }
                )
            });
            let arguments = format!(
                "serve --name n1 --data-dir {path}/data {} {credentials}",
                addresses.join(" ")
            );
            assert_command_fails(
                &arguments,
                &format!("{open_flag} 0.0.0.0:0 is not a loopback address"),
            )
            .await;
        }
    }
    assert!(!directory.path().join("data").exists());
    Ok(())
}

#[tokio::test]
async fn node_refuses_the_certificate_of_another_host() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().display();
    run_command(&format!("certs --output-dir {path} 127.0.0.2")).await?;
    let command = format!(
        "serve --name n1 --data-dir {path}/data --tls-dir {path}/127.0.0.2 \
         --http-addr 127.0.0.1:0 --grpc-addr 127.0.0.1:0 --peer-addr 127.0.0.1:0"
    );
    assert_command_fails(&command, "does not cover the peer address 127.0.0.1:0").await;
    Ok(())
}

#[tokio::test]
async fn certs_command_adds_hosts_and_keeps_secrets() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let command = format!("certs --output-dir {}", directory.path().display());
    let secret_paths = ["ca.key", "api-key", "a/node.key"].map(|name| directory.path().join(name));
    let read_secrets = || secret_paths.each_ref().map(|path| fs::read(path).unwrap());
    run_command(&format!("{command} a")).await?;
    let secrets = read_secrets();
    run_command(&format!("{command} a b")).await?;
    assert_eq!(read_secrets(), secrets);
    assert!(directory.path().join("b/node.pem").exists());
    for path in &secret_paths {
        assert_eq!(fs::metadata(path)?.permissions().mode() & 0o077, 0);
    }
    assert_command_fails(&format!("{command} ../c"), "../c").await;
    Ok(())
}

fn read_identity(directory: &Path) -> Result<Identity> {
    Ok(Identity::from_pem(
        fs::read(directory.join("node.pem"))?,
        fs::read(directory.join("node.key"))?,
    ))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_port_requires_its_credentials() -> Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let directory = temporary_directory.path();
    let path = directory.display();
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 3))?;
    let api_key = "key-saved-by-an-editor";
    fs::write(
        directory.join("api-key"),
        format!("\u{feff}{api_key}\r\n\r\n"),
    )?;
    for node in &mut cluster.nodes {
        let host = node.peer_address.ip();
        run_command(&format!("certs --output-dir {path} {host}")).await?;
        node.arguments = vec![
            format!("--tls-dir={path}/{host}"),
            format!("--api-key-file={path}/api-key"),
        ];
    }
    cluster.start_nodes()?;
    let node = &cluster.nodes[0];
    let url = format!("https://{}", node.http_address);
    let init_command = format!("cluster init --url {url} --tls-dir {path}");
    let authenticated_command = format!("{init_command} --api-key-file {path}/api-key");
    wait_until(Duration::from_secs(120), || {
        run_command(&authenticated_command)
    })
    .await?;
    assert_command_fails(&init_command, "api-key header is missing").await;
    assert_command_fails(&format!("cluster status --url {url}"), "needs --tls-dir").await;
    let plain_command = format!("cluster status --url http://{}", node.http_address);
    assert_command_fails(&plain_command, "https:// exactly if the node has --tls-dir").await;

    let ca_certificate = fs::read(directory.join("ca.pem"))?;
    check_http_port(node, &ca_certificate, api_key).await?;
    let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(ca_certificate));
    check_grpc_port(node, &tls, api_key).await;
    check_peer_port(node, tls, directory).await?;
    assert!(!fs::read_to_string(&node.log_path)?.contains(api_key));
    Ok(())
}

async fn check_http_port(node: &LocalNode, ca_certificate: &[u8], api_key: &str) -> Result<()> {
    let url = format!("https://{}", node.http_address);
    let http = reqwest::Client::builder()
        .tls_certs_only([reqwest::Certificate::from_pem(ca_certificate)?])
        .build()?;
    let collection = json!({"vectors": {"size": 1, "distance": "Dot"}, "shard_number": 3});
    let points: Vec<_> = (0..30).map(|id| json!({"id": id, "vector": [1]})).collect();
    for (request, expected) in [
        (
            http.put(format!("{url}/collections/a"))
                .json(&collection)
                .header("api-key", api_key),
            StatusCode::OK,
        ),
        (
            http.put(format!("{url}/collections/a/points?timeout=60"))
                .json(&json!({"points": points}))
                .bearer_auth(api_key),
            StatusCode::OK,
        ),
        (
            http.delete(format!("{url}/collections/a"))
                .header("api-key", "other"),
            StatusCode::UNAUTHORIZED,
        ),
        (http.get(format!("{url}/metrics")), StatusCode::UNAUTHORIZED),
        (http.get(format!("{url}/livez")), StatusCode::OK),
        (http.get(format!("{url}/healthz")), StatusCode::OK),
        (http.get(format!("{url}/dashboard/")), StatusCode::OK),
    ] {
        assert_eq!(request.send().await?.status(), expected);
    }
    assert!(
        http.get(format!("http://{}/livez", node.http_address))
            .send()
            .await
            .is_err()
    );
    Ok(())
}

async fn check_grpc_port(node: &LocalNode, tls: &ClientTlsConfig, api_key: &str) {
    let count_items = async |api_key: Option<&str>| {
        let config = GrpcConfig {
            tls: Some(tls.clone()),
            api_key: api_key.map(str::to_owned),
            ..GrpcConfig::default()
        };
        Client::new([node.grpc_address.to_string()], config)?
            .open_session("a")
            .count(None)
            .await
    };
    assert_eq!(count_items(Some(api_key)).await, Ok(30));
    for wrong_key in [None, Some("other")] {
        assert_eq!(
            count_items(wrong_key).await.unwrap_err().code(),
            ErrorCode::Unauthenticated
        );
    }
}

async fn check_peer_port(node: &LocalNode, tls: ClientTlsConfig, directory: &Path) -> Result<()> {
    let path = directory.display();
    let host = node.peer_address.ip().to_string();
    run_command(&format!("certs --output-dir {path}/other {host}")).await?;
    for (peer_tls, is_accepted) in [
        (
            Some(tls.clone().identity(read_identity(&directory.join(&host))?)),
            true,
        ),
        (
            Some(
                tls.clone()
                    .identity(read_identity(&directory.join("other").join(&host))?),
            ),
            false,
        ),
        (Some(tls), false),
        (None, false),
    ] {
        let channel = build_channel(&node.peer_address.to_string(), peer_tls.as_ref(), None)?;
        let result = AdminClient::new(channel)
            .get_node_status(GetNodeStatusRequest {})
            .await;
        assert_eq!(result.is_ok(), is_accepted, "{result:?}");
    }
    Ok(())
}
