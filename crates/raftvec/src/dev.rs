//! `raftvec dev`: a temporary cluster on this machine.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result};
use raftvec_harness::{ClusterOptions, LocalCluster};

use crate::serve::listen_for_shutdown;

const PORTS_PER_NODE: usize = 3;

/// The options of `raftvec dev`.
#[derive(clap::Args)]
pub struct DevOptions {
    /// Number of nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=200))]
    nodes: u16,
    /// First port; each node takes three consecutive ones, for HTTP, gRPC and its peers
    #[arg(long, default_value_t = 6333, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
}

/// Runs a cluster until SIGTERM or SIGINT, then deletes its data.
pub async fn run_dev(options: DevOptions) -> Result<()> {
    let shutdown = listen_for_shutdown()?;
    let mut cluster = create_cluster(&options)?;
    cluster.start_nodes()?;
    let serve = async {
        cluster.initialize().await?;
        print_nodes(&cluster);
        std::future::pending().await
    };
    tokio::select! {
        result = serve => result,
        () = shutdown => Ok(()),
    }
}

fn create_cluster(options: &DevOptions) -> Result<LocalCluster> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(
        std::env::current_exe()?,
        options.nodes.into(),
    ))?;
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        let first_port = usize::from(options.port) + index * PORTS_PER_NODE;
        node.http_address = check_port(first_port)?;
        node.grpc_address = check_port(first_port + 1)?;
        node.peer_address = check_port(first_port + 2)?;
    }
    cluster.assign_join_addresses();
    Ok(cluster)
}

/// Returns the address of `port` if it is free. Otherwise the initialization would reach another
/// server.
fn check_port(port: usize) -> Result<SocketAddr> {
    let bind = || {
        Ok::<_, anyhow::Error>(
            TcpListener::bind((Ipv4Addr::LOCALHOST, port.try_into()?))?.local_addr()?,
        )
    };
    bind().with_context(|| {
        format!("cannot listen on 127.0.0.1:{port}; choose other ports with --port")
    })
}

fn print_nodes(cluster: &LocalCluster) {
    for node in &cluster.nodes {
        println!(
            "{}  rack {}  http://{}  gRPC {}  log {}",
            node.name,
            node.rack,
            node.http_address,
            node.grpc_address,
            node.log_path.display()
        );
    }
    println!("The cluster is ready. Ctrl-C stops it and deletes its data.");
}
