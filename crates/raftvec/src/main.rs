//! The `raftvec` command.

mod admin_client;
mod certificates;
mod cluster;
mod serve;
mod status_report;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Run one node
    Serve(Box<raftvec_server::NodeConfig>),
    /// Initialize, inspect or change a cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Create the certificates and the API key that nodes need off loopback
    Certs(certificates::CertificateOptions),
}

#[tokio::main]
async fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Serve(config) => serve::run_serve(*config).await,
        Command::Cluster(command) => cluster::run_cluster_command(command).await,
        Command::Certs(options) => certificates::create_credentials(&options),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
