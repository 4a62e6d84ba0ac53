//! `raftvec serve`: the process around a node.

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;

use anyhow::Context;
use raftvec_server::{NodeConfig, run_node};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::log_writer::{LogWriter, start_log_writer};
use crate::memory_holder::MemoryHolder;

/// openraft logs an error for each failed message to a stopped peer; the node logs state changes.
const BASE_LOG_FILTER: &str = "info,openraft=off,raft_engine=warn";
/// Enough for the mapped files of a 40 GB replica.
const RESERVED_DESCRIPTOR_COUNT: i32 = 4096;

/// The options of `raftvec serve`.
#[derive(clap::Args)]
pub struct ServeOptions {
    /// TOML file with values for the other options, such as `data-dir = "/var/lib/raftvec"`; the
    /// environment overrides it, and flags override both
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    node: NodeConfig,
    #[command(flatten)]
    log: LogOptions,
}

/// The options of the commands that run until they are stopped.
#[derive(clap::Args)]
pub struct LogOptions {
    /// Format of the log on standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// Least severe level to log, or directives such as `info,raftvec_replication=debug`
    #[arg(long, env = "RUST_LOG", value_name = "FILTER", default_value = "info")]
    log_filter: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Runs a node until SIGTERM or SIGINT.
pub async fn run_serve(options: ServeOptions) -> anyhow::Result<()> {
    options.log.start_logging()?;
    if let Some(path) = &options.config {
        tracing::info!(path = %path.display(), "read the configuration file");
    }
    let _memory_holder = MemoryHolder::start()
        .inspect_err(|error| tracing::warn!(%error, "failed to start the memory-holder process"));
    raise_resource_limits();
    reserve_file_descriptors();
    let result = run_node(options.node, listen_for_shutdown()?).await;
    options.log.report_failure(result, "node failed")
}

impl LogOptions {
    /// The caller prints an error as text, which a collector of JSON logs may discard.
    pub fn report_failure(&self, result: anyhow::Result<()>, message: &str) -> anyhow::Result<()> {
        if let (Err(error), LogFormat::Json) = (&result, self.log_format) {
            tracing::error!(error = format!("{error:#}"), "{message}");
        }
        result
    }

    pub fn start_logging(&self) -> anyhow::Result<()> {
        let filter = EnvFilter::try_new(format!("{BASE_LOG_FILTER},{}", self.log_filter))
            .with_context(|| format!("--log-filter {:?} is invalid", self.log_filter))?;
        start_log_writer().context("cannot start the thread that writes the log")?;
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(LogWriter::default);
        match self.log_format {
            LogFormat::Text => subscriber.with_ansi(stderr().is_terminal()).init(),
            LogFormat::Json => subscriber
                .json()
                .flatten_event(true)
                .with_span_list(false)
                .init(),
        }
        Ok(())
    }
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

/// Each doubling of the descriptor table blocks `open` for an RCU grace period, about 20 ms. This
/// grows it once, while the node starts. If the limit is lower, the table grows on demand.
fn reserve_file_descriptors() {
    tokio::task::spawn_blocking(|| {
        drop(fcntl_dupfd_cloexec(stderr(), RESERVED_DESCRIPTOR_COUNT - 1))
    });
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
