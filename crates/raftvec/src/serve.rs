//! `raftvec serve`: the process around a node.

use std::io::{IsTerminal, stderr};

use raftvec_server::{NodeConfig, run_node};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// openraft logs an error for each failed message to a stopped peer; the node logs state changes.
const DEFAULT_LOG_FILTER: &str = "info,openraft=off,raft_engine=warn";

/// Runs a node until SIGTERM or SIGINT.
pub async fn run_serve(config: NodeConfig) -> anyhow::Result<()> {
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_LOG_FILTER.into()),
        )
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal())
        // Reporting a failed write to stderr would panic, and a full disk causes such failures.
        .log_internal_errors(false)
        .init();
    raise_resource_limits();
    run_node(config, listen_for_shutdown()?).await
}

/// Recovery keeps snapshot files open and locked in memory as far as the soft limits allow.
fn raise_resource_limits() {
    for resource in [Resource::Memlock, Resource::Nofile] {
        let mut limit = getrlimit(resource);
        limit.current = limit.maximum;
        if let Err(error) = setrlimit(resource, limit) {
            tracing::warn!(?resource, %error, "failed to raise a resource limit");
        }
    }
}

/// Returns a future that completes at the first SIGTERM or SIGINT after this call.
pub fn listen_for_shutdown() -> std::io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
