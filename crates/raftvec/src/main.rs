//! The `raftvec` command.

mod admin_client;
mod certificates;
mod cluster;
mod demo;
mod dev;
mod serve;
mod status_report;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Load a temporary cluster, then kill and recover its nodes under load
    Demo(demo::DemoOptions),
    /// Run a temporary cluster on this machine until Ctrl-C
    Dev(dev::DevOptions),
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
        Command::Demo(options) => demo::run_demo(options).await,
        Command::Dev(options) => dev::run_dev(options).await,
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
