//! Connections that send no request.

use anyhow::{Result, ensure};
use raftvec_harness::wait_until;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::{TIMEOUT, create_data_limit_setter, start_nodes};

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_are_refused_before_they_exceed_the_resource_limit() -> Result<()> {
    let mut descriptor_limit = getrlimit(Resource::Nofile);
    descriptor_limit.current = descriptor_limit.maximum;
    setrlimit(Resource::Nofile, descriptor_limit)?;
    let (mut cluster, session) = start_nodes(1, &[]).await?;
    create_data_limit_setter(&cluster.nodes[0])?(128)?;
    let mut connections = Vec::new();
    loop {
        let mut connection = TcpStream::connect(cluster.nodes[0].grpc_address).await?;
        // The node sends its HTTP/2 settings to each connection that it accepts.
        if connection.read_u8().await.is_err() {
            break;
        }
        connections.push(connection);
        ensure!(connections.len() < 10_000, "no connection was refused");
    }
    drop(connections);
    assert_eq!(session.count(None).await?, 0);
    wait_until(TIMEOUT, || cluster.nodes[0].get_status()).await?;
    assert_eq!(cluster.nodes[0].try_wait()?, None);
    Ok(())
}
