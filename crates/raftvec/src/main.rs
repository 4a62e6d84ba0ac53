//! The `raftvec` command.

#![recursion_limit = "256"]

mod admin_client;
mod allocator;
mod backup;
mod bulk;
mod certificates;
mod cluster;
mod continuous_backup;
mod demo;
mod dev;
mod generation;
mod load_report;
mod local_path;
mod log_writer;
mod memory_holder;
mod option_sources;
mod output;
mod proxy;
mod quarantine;
mod resharding;
mod serve;
mod status_report;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Load a temporary cluster, then kill and recover its nodes under load
    Demo(demo::DemoOptions),
    /// Run a temporary cluster on this machine until Ctrl-C
    Dev(dev::DevOptions),
    /// Run one node
    Serve(Box<serve::ServeOptions>),
    /// Serve the HTTP API beside an application, with routing, hedging and failover
    Proxy(proxy::ProxyOptions),
    /// Initialize, inspect or change a cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Inspect or change the embedding generations of a collection
    #[command(subcommand)]
    Generation(generation::GenerationCommand),
    /// Inspect or change the shards of a collection's tenants
    #[command(subcommand)]
    Reshard(resharding::ReshardCommand),
    /// Export or keep the copies of tenants whose shards disagree after `cluster force-rejoin`
    #[command(subcommand)]
    Quarantine(quarantine::QuarantineCommand),
    /// Store the rows of a JSON Lines or .npy file in a collection
    Import(bulk::ImportCommand),
    /// Write the items of a collection to a JSON Lines or .npy file
    Export(bulk::ExportCommand),
    /// Add an incremental backup of a collection to a directory or an S3 bucket
    Backup(backup::BackupCommand),
    /// Make the cluster add a recovery point of a collection to an S3 bucket every few seconds
    ContinuousBackup(continuous_backup::ContinuousBackupCommand),
    /// Create a collection from a backup
    Restore(backup::RestoreCommand),
    /// Compare a tenant with a restored collection, and undo selected deletions or edits
    RestoreItems(bulk::ItemRestoreCommand),
    /// Create the certificates and the API key that nodes need off loopback
    Certs(certificates::CertificateOptions),
}

fn main() -> ExitCode {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .max_blocking_threads(raftvec_resources::get_max_blocking_thread_count())
        .enable_all()
        .build()
        .expect("cannot start the runtime");
    match runtime.block_on(run_command()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            log_writer::write_final_line(&format!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

async fn run_command() -> anyhow::Result<()> {
    raftvec_server::select_tls_provider();
    // Threads inherit their priority, so a background thread must not be the first to use the pool.
    rayon::ThreadPoolBuilder::new()
        .thread_name(|index| format!("parallel-{index}"))
        .build_global()?;
    match option_sources::parse_command()? {
        Command::Demo(options) => demo::run_demo(options).await,
        Command::Dev(options) => dev::run_dev(options).await,
        Command::Serve(options) => serve::run_serve(*options).await,
        Command::Proxy(options) => proxy::run_proxy(options).await,
        Command::Cluster(command) => cluster::run_cluster_command(command).await,
        Command::Generation(command) => generation::run_generation_command(command).await,
        Command::Reshard(command) => resharding::run_reshard_command(command).await,
        Command::Quarantine(command) => quarantine::run_quarantine_command(command).await,
        Command::Import(command) => bulk::run_import(command).await,
        Command::Export(command) => bulk::run_export(command).await,
        Command::Backup(command) => backup::run_backup(command).await,
        Command::ContinuousBackup(command) => continuous_backup::run_command(command).await,
        Command::Restore(command) => backup::run_restore(command).await,
        Command::RestoreItems(command) => bulk::run_item_restore(command).await,
        Command::Certs(options) => certificates::create_credentials(&options),
    }
}
