//! The options of `raftvec serve`.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use raftvec_cluster::ClusterConfig;
use raftvec_log::LogConfig;
use raftvec_replication::{ReplicationConfig, STARTING_REPLICAS_PER_CORE};
use raftvec_resources::get_memory_budget;
use xxhash_rust::xxh3::xxh3_64;

const MIN_UNAPPLIED_BYTES: u64 = 8 << 20;

/// The options of one node.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeConfig {
    /// Name of this node, unique in the cluster
    #[arg(long)]
    pub name: String,
    /// Failure domain; the replicas of a shard are placed in different racks
    #[arg(long, default_value = "default")]
    pub rack: String,
    /// Directory for the log and the snapshots
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Address of the HTTP API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6333")]
    pub http_addr: String,
    /// Address of the gRPC API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6334")]
    pub grpc_addr: String,
    /// Address for traffic between nodes
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6335")]
    pub peer_addr: String,
    /// Peer addresses of a few nodes of the cluster; use the same list on every node
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = parse_address)]
    pub join: Vec<String>,
    /// Directory with ca.pem, node.pem and node.key, as `raftvec certs` writes it
    #[arg(long, value_name = "DIR")]
    pub tls_dir: Option<PathBuf>,
    /// File with the API keys that clients may send; it is reloaded when it changes
    #[arg(long, value_name = "FILE")]
    pub api_key_file: Option<PathBuf>,
    /// HTTP address that others use to reach this node [default: --http-addr]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise_http_addr: Option<String>,
    /// gRPC address that others use to reach this node [default: --grpc-addr]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise_grpc_addr: Option<String>,
    /// Peer address that others use to reach this node [default: --peer-addr]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise_peer_addr: Option<String>,
    /// Directory on tmpfs for the markers that prove that the disk is current; it must survive a
    /// restart of the process [default: under /dev/shm]
    #[arg(long, value_name = "DIR")]
    pub runtime_dir: Option<PathBuf>,
    /// Save a snapshot when a restart would repeat this much work
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..),
        default_value_t = ReplicationConfig::default().recovery_budget.as_millis() as u64)]
    pub recovery_budget_ms: u64,
    /// Replace the replicas of a node that has been unreachable for this long
    #[arg(long, value_name = "SECONDS",
        default_value_t = ClusterConfig::default().replace_delay.as_secs())]
    pub replace_delay_s: u64,
    /// Keep only the ids of saved items in memory, and read their payloads from the disk
    // It saves the payloads' size in memory. It is off because a filter on a key without an index
    // then reads the disk for each item; use it if the payloads would not fit (journal 198).
    #[arg(long)]
    pub payloads_on_disk: bool,
    /// Give a tenant a graph in exactly those shards where it has this many vectors [default: from
    /// 500000, and from 100000 if its queries repay the graph]
    // With a graph, an index takes 3.5 to 5 times the memory and over 10 times the CPU per write. Raise it for large
    // tenants with few queries (journal 1600).
    #[arg(long, value_name = "VECTORS", value_parser = clap::value_parser!(u32).range(1000..))]
    pub graph_threshold: Option<u32>,
    /// Purge deleted and overwritten items from the disks after this long; a deleted tenant is
    /// purged at once
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400,
        value_parser = clap::value_parser!(u64).range(1..))]
    pub purge_interval_s: u64,
    /// Limit this node's recovery traffic [default: the bandwidth that the network has spare]
    #[arg(long, value_name = "MBIT_S", value_parser = clap::value_parser!(u32).range(1..))]
    pub max_transfer_mbit_s: Option<u32>,
    /// Keep the node's memory below this; writes that add data are refused at 80% of it less 64 MiB
    /// [default and maximum: what the cgroup, the resource limits and the machine allow]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(128..))]
    pub memory_limit_mib: Option<u32>,
    /// After SIGTERM, fail /readyz but keep serving for this long, so that a load balancer can
    /// remove the node
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub shutdown_delay_ms: u64,
}

impl NodeConfig {
    pub(crate) fn build_cluster_config(&self) -> anyhow::Result<ClusterConfig> {
        Ok(ClusterConfig {
            core_count: raftvec_resources::get_cpu_quota()
                .unwrap_or(raftvec_resources::get_core_count() as f64)
                as f32,
            keeps_payloads_on_disk: self.payloads_on_disk,
            name: self.name.clone(),
            rack: self.rack.clone(),
            http_address: select_advertised_address(
                "http",
                &self.http_addr,
                &self.advertise_http_addr,
            )?,
            grpc_address: select_advertised_address(
                "grpc",
                &self.grpc_addr,
                &self.advertise_grpc_addr,
            )?,
            peer_address: select_advertised_address(
                "peer",
                &self.peer_addr,
                &self.advertise_peer_addr,
            )?,
            join_addresses: self.join.clone(),
            data_directory: self.data_dir.clone(),
            replace_delay: Duration::from_secs(self.replace_delay_s),
            replication: ReplicationConfig {
                recovery_budget: Duration::from_millis(self.recovery_budget_ms),
                // Entries that are logged but not applied must fit in the budget's headroom.
                max_unapplied_bytes: (get_memory_budget().get_status().limit_bytes / 32).clamp(
                    MIN_UNAPPLIED_BYTES,
                    ReplicationConfig::default().max_unapplied_bytes,
                ),
                max_transfer_bytes_per_s: self
                    .max_transfer_mbit_s
                    .and_then(|mbit_s| NonZeroU64::new(u64::from(mbit_s) * 1_000_000 / 8)),
                max_starting_count: STARTING_REPLICAS_PER_CORE
                    * raftvec_resources::get_core_count(),
                max_blocking_thread_count: raftvec_resources::get_max_blocking_thread_count(),
                ..ReplicationConfig::default()
            },
        })
    }

    pub(crate) fn build_log_config(&self) -> anyhow::Result<LogConfig> {
        let data_directory = std::path::absolute(&self.data_dir)
            .with_context(|| format!("--data-dir {:?} is invalid", self.data_dir))?;
        let runtime_directory = self.runtime_dir.clone().unwrap_or_else(|| {
            let path_hash = xxh3_64(data_directory.as_os_str().as_encoded_bytes());
            format!("/dev/shm/raftvec-{path_hash:016x}").into()
        });
        Ok(LogConfig::new(
            data_directory.join("log"),
            runtime_directory,
        ))
    }
}

/// Checks only the syntax, because the host of another node need not resolve yet.
pub(crate) fn parse_address(text: &str) -> anyhow::Result<String> {
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains(['/', ' ']) && port.parse::<u16>().is_ok()
    });
    ensure!(is_valid, "expected HOST:PORT, without a scheme or spaces");
    Ok(text.to_owned())
}

fn select_advertised_address(
    port_name: &str,
    listen_address: &str,
    advertised_address: &Option<String>,
) -> anyhow::Result<String> {
    let address = advertised_address.as_deref().unwrap_or(listen_address);
    ensure!(
        !address
            .parse::<SocketAddr>()
            .is_ok_and(|address| address.ip().is_unspecified()),
        "others cannot connect to {address}; set --advertise-{port_name}-addr to this node's address"
    );
    Ok(address.to_owned())
}
