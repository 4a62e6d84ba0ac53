//! Assembles a node, runs it and stops it in order.

use std::io::ErrorKind;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, bail};
use axum::Router;
use futures::future::OptionFuture;
use raftvec_api::admin_server::AdminServer;
use raftvec_api::data_server::DataServer;
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_auth::KeyStore;
use raftvec_client::{Client, GrpcConfig, GrpcConnector};
use raftvec_cluster::{ClusterConfig, NodeResources, RequestPort};
use raftvec_log::{LogConfig, LogError, LogStore};
use raftvec_resources::enable_memory_budget;
use raftvec_snapshot::OsFileSystem;
use raftvec_transfer::BlockingExecutor;
use raftvec_transport::{PeerServer, PeerTls, TcpConfig, TcpTransport};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

use crate::backup::bucket_source::BucketSources;
use crate::backup::bucket_transfers::BucketTransfers;
use crate::backup::continuous::run_continuous_backups;
use crate::backup::service::{BackupTransfers, build_backup_routes};
use crate::ingress::admission::{Protocol, add_admission_layer};
use crate::ingress::authentication::{add_authentication_layer, add_host_check_layer};
use crate::ingress::credentials::{Credentials, TlsIdentity};
use crate::ingress::grpc_server::serve_grpc;
use crate::ingress::http_ingress::HttpIngress;
use crate::ingress::listeners::{DescriptorShare, Listeners, accept_connections, serve_http};
use crate::ingress::scheduling_layer::{add_element_layer, add_scheduling_layer};
use crate::memory::describe_memory;
use crate::memory::vector_cache::start_vector_cache;
use crate::metrics::monitoring_routes::{ReadinessQuery, build_metrics_route, build_probe_routes};
use crate::metrics::{RequestMetrics, encode_metrics};
use crate::resharding::run_resharding;
use crate::scheduler::Scheduler;
use crate::services::admin_service::{AdminService, PROCESS_START_TIME};
use crate::services::connector::ForwardingConnector;
use crate::services::data_service::DataService;
use crate::services::shard_service::ShardService;
use crate::services::stream_service::build_stream_routes;
use crate::shard_machine::ShardMachine;
use crate::tasks::bulk_runtime::BulkRuntime;
use crate::tasks::index_workers::start_index_workers;
use crate::tasks::leader_tasks::run_leader_tasks;
use crate::tasks::purge_task::run_purges;
use crate::{ClusterNode, NodeConfig, get_core_count};

/// Time that requests in progress get to finish when the node stops.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const INVALID_TLS_MESSAGE: &str = "the certificate or key in --tls-dir is invalid";

/// Runs a node until `shutdown_signal` completes or the node fails.
pub async fn run_node(
    config: NodeConfig,
    shutdown_signal: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    LazyLock::force(&PROCESS_START_TIME);
    enable_memory_budget(config.memory_limit_mib.map(|mib| u64::from(mib) << 20));
    if let Some(count) = config.graph_threshold {
        raftvec_store::set_default_graph_threshold(count as usize);
    }
    let credentials = Credentials::load(&config)?;
    let listeners = Listeners::bind(&config, &credentials)?;
    let cluster_config = config.build_cluster_config()?;
    let peer_config = build_forwarding_config(&credentials, &listeners)?;
    let bulk_runtime = BulkRuntime::start().context("cannot start the transfer threads")?;
    let tcp_config = TcpConfig {
        tls: credentials
            .tls
            .as_ref()
            .map(|identity| build_peer_tls(identity, &cluster_config.peer_address))
            .transpose()?,
        local_ip: peer_config.local_ip,
        bulk_runtime: bulk_runtime.handle.clone(),
    };
    let log_config = config.build_log_config()?;
    let mut shutdown_signal = std::pin::pin!(shutdown_signal);
    let log_store = tokio::select! {
        log_store = open_log_store(&log_config) => log_store?,
        () = &mut shutdown_signal => return Ok(()),
    };
    install_abort_hook();
    let transport = TcpTransport::new(tcp_config.clone());
    let node = Node::start(
        cluster_config,
        peer_config.clone(),
        transport,
        log_store.clone(),
        config.payloads_on_disk,
        BackupTransfers {
            uploads: BucketTransfers::create_for_uploads(),
            downloads: BucketTransfers::create_for_downloads(bulk_runtime.handle.clone()),
        },
    )?;

    let stop = CancellationToken::new();
    let _stop_on_return = stop.drop_guard_ref();
    start_index_workers(&node.cluster, &stop)?;
    start_vector_cache(&node.cluster, &stop)?;
    tokio::spawn(
        stop.clone()
            .run_until_cancelled_owned(run_leader_tasks(node.cluster.clone())),
    );
    let purges = run_purges(
        node.cluster.clone(),
        Duration::from_secs(config.purge_interval_s),
    );
    tokio::spawn(stop.clone().run_until_cancelled_owned(purges));
    let moves = run_resharding(node.cluster.clone(), node.data_service.router.clone());
    tokio::spawn(stop.clone().run_until_cancelled_owned(moves));
    let backups = run_continuous_backups(node.cluster.clone(), peer_config);
    tokio::spawn(stop.clone().run_until_cancelled_owned(backups));
    let mut servers = node
        .start_servers(listeners, &credentials, tcp_config, &stop)
        .await?;
    tracing::info!(
        name = config.name,
        http = config.http_addr,
        grpc = config.grpc_addr,
        peer = config.peer_addr,
        memory_limit_mib = describe_memory().limit_bytes >> 20,
        "node is listening"
    );

    let delayed_shutdown = async {
        shutdown_signal.await;
        node.shutdown_request.cancel();
        tokio::time::sleep(Duration::from_millis(config.shutdown_delay_ms)).await;
    };
    tokio::select! {
        () = delayed_shutdown => {}
        reason = node.cluster.wait_for_fatal_error() => bail!(reason),
        Some(result) = servers.join_next() => return result?.context("a listener failed"),
    }
    node.shut_down(servers, &stop).await;
    log_store.close();
    Ok(())
}

fn build_forwarding_config(
    credentials: &Credentials,
    listeners: &Listeners,
) -> std::io::Result<GrpcConfig> {
    Ok(GrpcConfig {
        tls: credentials
            .tls
            .as_ref()
            .map(TlsIdentity::build_peer_client_config),
        api_key: None,
        use_peer_address: true,
        use_unary_calls: false,
        // Nodes on one machine would otherwise all connect from 127.0.0.1.
        local_ip: Some(listeners.peer.local_addr()?.ip()).filter(|ip| ip.is_loopback()),
    })
}

/// With another host's certificate, a node could join and send heartbeats, and would be given
/// replicas although no peer can connect to it.
fn build_peer_tls(identity: &TlsIdentity, peer_address: &str) -> anyhow::Result<PeerTls> {
    let tls = identity.build_peer_tls().context(INVALID_TLS_MESSAGE)?;
    tls.check_address(peer_address).with_context(|| {
        format!("the certificate in --tls-dir does not cover the peer address {peer_address}")
    })?;
    Ok(tls)
}

/// Opening may have to create a log file, so it waits while the disk is full.
async fn open_log_store(config: &LogConfig) -> Result<LogStore, LogError> {
    loop {
        match LogStore::open(config) {
            Err(LogError::Io { path, source }) if source.kind() == ErrorKind::StorageFull => {
                tracing::warn!(?path, "the disk is full; waiting for space to open the log");
                tokio::time::sleep(DISK_FULL_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// A panic may leave a state machine half updated. The cluster tolerates a crash, but not a
/// replica that continues from such a state. The log store handles its own panics, both while it
/// opens and on its threads, because it must first revoke its markers. A request's own panic
/// only fails that request.
fn install_abort_hook() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if raftvec_log::is_erasure_error(panic.payload()) {
            return;
        }
        report_panic(panic);
        if !raftvec_log::is_log_thread() && !raftvec_api::is_panic_caught() {
            std::process::abort();
        }
    }));
}

struct Node {
    cluster: ClusterNode,
    metrics: Arc<RequestMetrics>,
    data_service: DataService,
    scheduler: Arc<Scheduler>,
    bucket_transfers: BackupTransfers,
    /// Cancelled once the node is about to stop.
    shutdown_request: CancellationToken,
}

impl Node {
    fn start(
        config: ClusterConfig,
        peer_config: GrpcConfig,
        transport: TcpTransport,
        log_store: LogStore,
        keeps_payloads_on_disk: bool,
        bucket_transfers: BackupTransfers,
    ) -> anyhow::Result<Self> {
        let peer_address = config.peer_address.clone();
        let peers = GrpcConnector::new(peer_config)?;
        let bucket_sources = Arc::new(BucketSources {
            transfers: bucket_transfers.downloads.clone(),
            cluster: Default::default(),
        });
        let sources = bucket_sources.clone();
        let resources = NodeResources {
            log_store,
            file_system: Arc::new(OsFileSystem),
            transport: Arc::new(transport),
            executor: BlockingExecutor::ThreadPool,
            describe_memory: Arc::new(describe_memory),
            shard_factory: Arc::new(move |collection, shard_index| {
                let mut machine =
                    ShardMachine::new(collection, shard_index, keeps_payloads_on_disk);
                machine.find_file_source = sources.create_finder(&collection.uuid, shard_index);
                Arc::new(machine)
            }),
        };
        let cluster = ClusterNode::start(config, resources)?;
        bucket_sources.cluster.get_or_init(|| cluster.clone());
        let metrics = Arc::new(RequestMetrics::new());
        let scheduler = Scheduler::new(get_core_count());
        let shards = Arc::new(ShardService::new(
            cluster.clone(),
            metrics.clone(),
            scheduler.clone(),
        ));
        let connector = ForwardingConnector {
            cluster: cluster.clone(),
            peer_address: peer_address.clone(),
            shards: shards.clone(),
            peers,
        };
        let connector = Arc::new(connector);
        let router = Client::with_connector([peer_address], connector.clone());
        Ok(Self {
            cluster,
            metrics,
            data_service: DataService {
                shards,
                router,
                connector,
                port: RequestPort::Client,
            },
            scheduler,
            bucket_transfers,
            shutdown_request: CancellationToken::new(),
        })
    }

    async fn start_servers(
        &self,
        listeners: Listeners,
        credentials: &Credentials,
        tcp_config: TcpConfig,
        stop: &CancellationToken,
    ) -> anyhow::Result<JoinSet<anyhow::Result<()>>> {
        let tls = credentials.tls.as_ref();
        let http_tls = OptionFuture::from(tls.map(TlsIdentity::build_http_server_config))
            .await
            .transpose()
            .context(INVALID_TLS_MESSAGE)?;
        let grpc_tls = http_tls.as_ref().map(|config| config.get_inner().into());
        let peer_tls = tcp_config.tls.as_ref().map(PeerTls::build_http2_acceptor);
        let mut http_routes = self.build_http_routes(credentials.api_keys.clone());
        if tls.is_none() && credentials.api_keys.is_none() {
            let node = self.cluster.get_node_status().node.unwrap_or_default();
            http_routes = add_host_check_layer(http_routes, node.http_address);
        }
        let http_routes = http_routes.merge(self.build_public_routes());
        let grpc_routes = self
            .build_grpc_routes(RequestPort::Client, credentials.api_keys.clone(), stop)
            .merge(
                self.build_qdrant_grpc_routes(credentials.api_keys.clone())
                    .reset_fallback(),
            );
        // Peers authenticate by certificate. Their own messages bypass admission, so that client
        // load cannot cause an election.
        let peer_routes = self.build_grpc_routes(RequestPort::Peer, None, stop);
        let get_handler = |service| self.cluster.get_handler(service);
        let peer_server = PeerServer::new(tcp_config, get_handler, stop.clone());

        let mut servers = JoinSet::new();
        servers.spawn(serve_http(
            listeners.http,
            http_routes,
            http_tls,
            self.shutdown_request.clone(),
            stop.clone(),
        ));
        servers.spawn(serve_grpc(
            accept_connections(listeners.grpc, DescriptorShare::Client),
            grpc_routes,
            grpc_tls,
            stop.clone(),
        ));
        servers.spawn(serve_grpc(
            peer_server
                .intercept_connections(accept_connections(listeners.peer, DescriptorShare::Peer)),
            peer_routes,
            peer_tls,
            stop.clone(),
        ));
        Ok(servers)
    }

    async fn shut_down(&self, servers: JoinSet<anyhow::Result<()>>, stop: &CancellationToken) {
        tracing::info!("node is handing over leadership and stopping");
        // The handover needs the peer port, and requests in progress then go to the new leaders.
        self.cluster.shutdown().await;
        stop.cancel();
        if tokio::time::timeout(DRAIN_TIMEOUT, servers.join_all())
            .await
            .is_err()
        {
            tracing::warn!("closing connections that are still open after {DRAIN_TIMEOUT:?}");
        }
    }

    fn build_grpc_routes(
        &self,
        port: RequestPort,
        keys: Option<Arc<KeyStore>>,
        stop: &CancellationToken,
    ) -> Router {
        let data_service = DataService {
            port,
            ..self.data_service.clone()
        };
        let data_server =
            DataServer::new(data_service.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let admin_server = AdminServer::new(AdminService {
            cluster: self.cluster.clone(),
            router: self.data_service.router.clone(),
        });
        let routes = Routes::new(data_server).into_axum_router();
        let routes = add_scheduling_layer(routes, self.scheduler.clone());
        let admin_routes = add_element_layer(Routes::new(admin_server).into_axum_router());
        let routes = routes.merge(admin_routes.reset_fallback());
        let routes = add_admission_layer(routes, Protocol::Grpc);
        let stream_routes = build_stream_routes(data_service, self.scheduler.clone(), stop.clone());
        let backup_routes =
            build_backup_routes(self.cluster.clone(), self.bucket_transfers.clone());
        let routes = routes.merge(backup_routes.reset_fallback());
        let routes = routes.merge(stream_routes.reset_fallback());
        add_authentication_layer(routes, keys)
    }

    fn build_qdrant_grpc_routes(&self, keys: Option<Arc<KeyStore>>) -> Router {
        let cluster = self.cluster.clone();
        let routes = raftvec_http::build_grpc_router(self.data_service.router.clone(), move || {
            cluster.get_node_id()
        });
        raftvec_http::add_grpc_status_layer(
            HttpIngress::new(self.scheduler.clone()).add_node_layer(routes, keys),
        )
    }

    fn build_http_routes(&self, keys: Option<Arc<KeyStore>>) -> Router {
        let cluster = self.cluster.clone();
        let encode_node_metrics = {
            let (metrics, cluster, keys) = (self.metrics.clone(), cluster.clone(), keys.clone());
            move || encode_metrics(&metrics, &cluster, keys.as_deref())
        };
        let routes = raftvec_http::build_router(self.data_service.router.clone(), move || {
            cluster.get_node_id()
        })
        .merge(build_metrics_route(encode_node_metrics));
        HttpIngress::new(self.scheduler.clone()).add_node_layer(routes, keys)
    }

    fn build_public_routes(&self) -> Router {
        let cluster = self.cluster.clone();
        let is_ready = move |query: ReadinessQuery| {
            std::future::ready(if query.full {
                cluster.is_fully_ready()
            } else {
                cluster.is_ready()
            })
        };
        raftvec_http::build_asset_routes()
            .merge(build_probe_routes(is_ready, self.shutdown_request.clone()))
    }
}
