//! A cluster of `raftvec serve` processes on this machine.

mod disk;
mod node;
mod resources;
mod s3;
mod supervisor;
mod tls;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use raftvec_client::Client;

pub use self::disk::DiskCopy;
pub use self::node::LocalNode;
pub use self::resources::{MemoryUsage, list_allowed_cores, pin_current_thread};
pub use self::s3::LocalS3;
use self::supervisor::Supervisor;
use crate::wait_until;

/// Bounds the wait for a node to start or stop on a loaded machine.
const NODE_TIMEOUT: Duration = Duration::from_mins(2);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Set by `scripts/build-optimized`. An instrumented node writes no profile if it gets SIGKILL.
const PROFILE_VARIABLE: &str = "LLVM_PROFILE_FILE";
const JOIN_ADDRESS_COUNT: usize = 5;
const LOG_TAIL_LINE_COUNT: usize = 40;

/// Returns `$RAFTVEC_BINARY`, or the `raftvec` binary that was built with the running executable.
pub fn find_raftvec_binary() -> Result<PathBuf> {
    if let Some(path) = env::var_os("RAFTVEC_BINARY") {
        return Ok(path.into());
    }
    let executable = env::current_exe()?;
    // Cargo puts test executables one directory below the binaries.
    let directories = executable.ancestors().skip(1).take(2);
    directories
        .map(|directory| directory.join("raftvec"))
        .find(|path| path.is_file())
        .with_context(|| {
            format!(
                "no raftvec binary beside {executable:?}; build the workspace or set RAFTVEC_BINARY"
            )
        })
}

/// The shape of a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `raftvec` binary.
    pub binary: PathBuf,
    /// The initial number of nodes.
    pub node_count: usize,
    /// Nodes are assigned to this many racks in turn.
    pub rack_count: usize,
    /// Extra arguments of `raftvec serve`, for every node.
    pub arguments: Vec<String>,
    /// Where the cluster's temporary directory is created.
    pub parent_directory: PathBuf,
}

impl ClusterOptions {
    /// Uses three racks, default settings and the system's temporary directory.
    pub fn new(binary: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            binary: binary.into(),
            node_count,
            rack_count: 3,
            arguments: Vec::new(),
            parent_directory: env::temp_dir(),
        }
    }
}

/// Its processes and directories are removed when it is dropped or when this process dies.
pub struct LocalCluster {
    /// The nodes, running or not.
    pub nodes: Vec<LocalNode>,
    options: ClusterOptions,
    supervisor: Arc<Supervisor>,
}

impl LocalCluster {
    /// Starts and initializes a cluster, and waits until every node is ready.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        let mut cluster = Self::create(options)?;
        cluster.start_nodes()?;
        cluster.initialize().await?;
        Ok(cluster)
    }

    /// Assigns addresses and directories without starting a node.
    pub fn create(options: ClusterOptions) -> Result<Self> {
        let mut cluster = Self {
            nodes: Vec::new(),
            supervisor: Arc::new(Supervisor::start(&options.parent_directory)?),
            options,
        };
        for _ in 0..cluster.options.node_count {
            cluster.add_node()?;
        }
        cluster.assign_join_addresses();
        Ok(cluster)
    }

    /// Makes every node join the current peer addresses of the first nodes.
    pub fn assign_join_addresses(&mut self) {
        let seeds = self.nodes.iter().take(JOIN_ADDRESS_COUNT);
        let addresses: Vec<_> = seeds.map(|node| node.peer_address).collect();
        for node in &mut self.nodes {
            node.join_addresses.clone_from(&addresses);
        }
    }

    /// Adds a stopped node, which joins the cluster when it is started.
    pub fn add_node(&mut self) -> Result<&mut LocalNode> {
        let index = self.nodes.len();
        let mut node = LocalNode::new(index, &self.options, self.supervisor.clone())?;
        if let Some(first) = self.nodes.first() {
            node.join_addresses.clone_from(&first.join_addresses);
        }
        self.nodes.push(node);
        Ok(&mut self.nodes[index])
    }

    /// Starts every stopped node, without waiting for it.
    pub fn start_nodes(&mut self) -> Result<()> {
        self.nodes
            .iter_mut()
            .filter(|node| node.get_pid().is_none())
            .try_for_each(LocalNode::start)
    }

    /// Forms the cluster, and waits until the running nodes are ready.
    pub async fn initialize(&self) -> Result<()> {
        let client = self.connect()?;
        wait_until(NODE_TIMEOUT, || async { Ok(client.init_cluster().await?) })
            .await
            .with_context(|| {
                format!("cannot initialize the cluster\n{}", self.format_log_tails())
            })?;
        self.wait_until_ready().await
    }

    /// Waits until every running node is ready.
    pub async fn wait_until_ready(&self) -> Result<()> {
        for node in self.nodes.iter().filter(|node| node.get_pid().is_some()) {
            node.wait_until_ready().await?;
        }
        Ok(())
    }

    /// Sends SIGTERM to the running nodes, and blocks until they have exited or [`NODE_TIMEOUT`] expires.
    fn terminate_nodes(&mut self) {
        for pid in self.nodes.iter().flat_map(LocalNode::require_pid) {
            _ = kill(pid, Signal::SIGTERM);
        }
        let deadline = Instant::now() + NODE_TIMEOUT;
        for node in &mut self.nodes {
            while node.get_pid().is_some() && node.try_wait().is_ok() && Instant::now() < deadline {
                thread::sleep(EXIT_POLL_INTERVAL);
            }
        }
    }

    /// Returns the gRPC address of each node.
    pub fn list_grpc_addresses(&self) -> Vec<String> {
        self.nodes
            .iter()
            .map(|node| node.grpc_address.to_string())
            .collect()
    }

    /// Creates a client with its own connections.
    pub fn connect(&self) -> Result<Client> {
        let config = self.nodes.first().map(LocalNode::build_grpc_config);
        Ok(Client::new(
            self.list_grpc_addresses(),
            config.unwrap_or_default(),
        )?)
    }

    /// Returns the last lines of each node's log.
    pub fn format_log_tails(&self) -> String {
        let format_tail = |node: &LocalNode| {
            let log = fs::read_to_string(&node.log_path).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
            format!("--- log of {} ---\n{}\n", node.name, tail.join("\n"))
        };
        self.nodes.iter().map(format_tail).collect()
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let has_exited = |node: &mut LocalNode| matches!(node.try_wait(), Ok(Some(_)));
        if thread::panicking() || self.nodes.iter_mut().any(has_exited) {
            eprint!("{}", self.format_log_tails());
        } else if env::var_os(PROFILE_VARIABLE).is_some() {
            self.terminate_nodes();
        }
    }
}
