//! The HTTP API in a process without replicas, which runs beside an application.

mod api_keys;
mod connector;
mod monitoring;
mod refusal_reports;
mod request_layer;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::Router;
use futures::FutureExt;
use futures::future::{OptionFuture, try_join};
use raftvec_client::{Client, GrpcConfig, GrpcConnector};
use raftvec_resources::enable_memory_budget;
use tokio_util::sync::CancellationToken;
use tonic::transport::{Certificate, ClientTlsConfig};

use self::api_keys::{ApiKeyCache, add_authentication_layer};
use self::connector::ProxyConnector;
use self::monitoring::{ProxyMetrics, build_readiness_check};
use self::request_layer::RequestLayer;
use crate::config::parse_address;
use crate::get_core_count;
use crate::ingress::authentication::is_loopback_host;
use crate::ingress::credentials::{CA_CERTIFICATE_FILE, TlsIdentity, read_credential_file};
use crate::ingress::grpc_server::serve_grpc;
use crate::ingress::http_ingress::HttpIngress;
use crate::ingress::listeners::{
    DescriptorShare, accept_connections, bind_listener, raise_descriptor_limit, serve_http,
};
use crate::metrics::monitoring_routes::build_probe_routes;
use crate::node::DRAIN_TIMEOUT;
use crate::scheduler::Scheduler;

/// The options of a proxy.
#[derive(Clone, Debug, clap::Args)]
pub struct ProxyConfig {
    /// gRPC addresses of a few nodes, from which the proxy learns the others
    #[arg(long, required = true, value_name = "HOST:PORT,...", value_delimiter = ',',
        value_parser = parse_address)]
    pub seeds: Vec<String>,
    /// Address of the proxy's HTTP API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6333")]
    pub http_addr: String,
    /// Address of the proxy's Qdrant gRPC API, which uses --http-tls-dir too [default: none]
    #[arg(long, value_name = "HOST:PORT")]
    pub grpc_addr: Option<String>,
    /// Directory with the cluster's ca.pem, if the nodes use TLS
    #[arg(long, value_name = "DIR")]
    pub tls_dir: Option<PathBuf>,
    /// Directory with ca.pem, node.pem and node.key, to serve HTTPS; required unless --http-addr is
    /// a loopback address
    #[arg(long, value_name = "DIR")]
    pub http_tls_dir: Option<PathBuf>,
    /// After SIGTERM, fail /readyz but keep serving for this long, so that the application can
    /// stop first
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub shutdown_delay_ms: u64,
}

impl ProxyConfig {
    fn build_grpc_config(&self) -> anyhow::Result<GrpcConfig> {
        let Some(directory) = &self.tls_dir else {
            // The callers' API keys would otherwise cross the network unencrypted.
            for seed in &self.seeds {
                ensure!(
                    seed.rsplit_once(':')
                        .is_some_and(|(host, _)| is_loopback_host(host)),
                    "--seeds {seed} is not a loopback address, so --tls-dir is required"
                );
            }
            return Ok(GrpcConfig::default());
        };
        let certificate = read_credential_file(&directory.join(CA_CERTIFICATE_FILE))?;
        Ok(GrpcConfig {
            tls: Some(ClientTlsConfig::new().ca_certificate(Certificate::from_pem(certificate))),
            ..GrpcConfig::default()
        })
    }
}

/// Runs a proxy until `shutdown_signal` completes. It starts whether or not a node is reachable.
pub async fn run_proxy(
    config: ProxyConfig,
    shutdown_signal: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    enable_memory_budget(None);
    let connector = GrpcConnector::new(config.build_grpc_config()?)?;
    let identity = config
        .http_tls_dir
        .as_deref()
        .map(TlsIdentity::load)
        .transpose()?;
    let tls = OptionFuture::from(identity.as_ref().map(TlsIdentity::build_http_server_config))
        .await
        .transpose()
        .context("the certificate or key in --http-tls-dir is invalid")?;
    raise_descriptor_limit();
    let mut is_public = false;
    let mut bind = |flag: &str, address: &str| {
        bind_listener(flag, address, |address| {
            ensure!(
                address.ip().is_loopback() || tls.is_some(),
                "{flag} {address} is not a loopback address, so --http-tls-dir is required; \
                 `raftvec certs` creates it"
            );
            is_public |= !address.ip().is_loopback();
            Ok(())
        })
    };
    let listener = bind("--http-addr", &config.http_addr)?;
    let grpc_listener = (config
        .grpc_addr
        .as_deref()
        .map(|address| bind("--grpc-addr", address)))
    .transpose()?;
    let (shutdown_request, stop) = (CancellationToken::new(), CancellationToken::new());
    let (routes, grpc_routes) =
        build_routes(&config, connector, is_public, shutdown_request.clone());
    tracing::info!(http = config.http_addr, seeds = ?config.seeds, "proxy is listening");

    let shut_down = async {
        shutdown_signal.await;
        shutdown_request.cancel();
        tokio::time::sleep(Duration::from_millis(config.shutdown_delay_ms)).await;
        stop.cancel();
        tokio::time::sleep(DRAIN_TIMEOUT).await;
        tracing::warn!("closing connections that are still open after {DRAIN_TIMEOUT:?}");
    };
    let grpc_server = OptionFuture::from(grpc_listener.map(|listener| {
        let tls = tls.as_ref().map(|config| config.get_inner().into());
        serve_grpc(
            accept_connections(listener, DescriptorShare::Client),
            grpc_routes,
            tls,
            stop.clone(),
        )
    }));
    let servers = try_join(
        serve_http(
            listener,
            routes,
            tls,
            shutdown_request.clone(),
            stop.clone(),
        ),
        grpc_server.map(Option::transpose),
    );
    tokio::select! {
        result = servers => result.map(drop),
        () = shut_down => Ok(()),
    }
}

/// Returns the routes of HTTP, and those of gRPC.
fn build_routes(
    config: &ProxyConfig,
    connector: GrpcConnector,
    is_public: bool,
    shutdown_request: CancellationToken,
) -> (Router, Router) {
    let connector = Arc::new(ProxyConnector::new(connector));
    let client = Client::with_connector(&config.seeds, connector.clone());
    let plaintext_address = config
        .http_tls_dir
        .is_none()
        .then(|| config.http_addr.clone());
    let keys = ApiKeyCache::new(client.clone(), connector, is_public, plaintext_address);
    let metrics = ProxyMetrics::new();

    let layer = Arc::new(RequestLayer {
        client: client.clone(),
        keys: keys.clone(),
        ingress: HttpIngress::new(Scheduler::new(get_core_count())),
        metrics: metrics.clone(),
    });
    let grpc_routes = layer.wrap_router(raftvec_http::build_grpc_router(client.clone(), || None));
    let routes = layer.wrap_router(raftvec_http::build_router(client.clone(), || None));
    let routes = add_authentication_layer(metrics.build_route(), keys)
        .merge(routes)
        .merge(raftvec_http::build_asset_routes())
        .merge(build_probe_routes(
            build_readiness_check(client),
            shutdown_request,
        ));
    (routes, raftvec_http::add_grpc_status_layer(grpc_routes))
}
