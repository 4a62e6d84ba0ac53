//! The stateless entry points for reads and writes.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use raftvec_api::{
    CLUSTER_VERSION_5, Describe, Error, ErrorCode, MIN_CLUSTER_VERSION, ReadRequest, ReadResponse,
    Result, Target, WriteRequest, WriteResponse, check_min_cluster_version, read_request,
};
use tokio::time::{Instant, timeout_at};

use crate::documents::{embed_read, embed_write};
use crate::read::Reader;
use crate::read::admission::{admit_lookup, is_lookup};
use crate::read::layout_refresh::refresh_layout_in_background;
use crate::routing::deadline::DeadlineExtension;
use crate::routing::topology::{TopologyCache, build_seed};
use crate::routing::{CollectionState, Route};
use crate::write::Writer;
use crate::{GrpcConfig, GrpcConnector, NodeConnector, PinnedViews};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// Keeps the deadline from overflowing.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_hours(24);

/// Options of [`Client::read`] and [`Client::write`].
#[derive(Clone, Copy, Debug)]
pub struct RequestOptions {
    /// Bounds the request with all its retries. The default is 10 s.
    pub timeout: Duration,
    /// Makes a single attempt on this node's replicas, which answer or refuse.
    pub node_id: Option<u64>,
}

impl Default for RequestOptions {
    fn default() -> Self {
        Self {
            timeout: DEFAULT_TIMEOUT,
            node_id: None,
        }
    }
}

/// What routing depends on in an operation.
#[derive(Clone, Copy)]
struct RoutingClass<'a> {
    allows_all_tenants: bool,
    is_read: bool,
    has_write_id: bool,
    tokens: &'a [raftvec_api::SessionToken],
}

/// A handle to a cluster. Clones share connections and routing state.
#[derive(Clone)]
pub struct Client {
    pub(crate) topology: Arc<TopologyCache>,
    pub(crate) request_id: Option<bytes::Bytes>,
    pub(crate) checks_payload_keys: bool,
    pub(crate) extends_write_timeouts: bool,
    /// The collection that first answered. See [`crate::Session::with_pinned_collection`].
    pub(crate) pinned_collection: Option<Arc<OnceLock<Arc<CollectionState>>>>,
    /// See [`crate::Session::with_shared_admission_rank`].
    pub(crate) admission_rank: Option<u32>,
    /// See [`crate::Session::with_pinned_views`].
    pub(crate) pinned_views: Option<Arc<PinnedViews>>,
}

impl Client {
    /// Creates a client that discovers the cluster through any of `grpc_addresses` (host:port). It
    /// connects on first use.
    pub fn new(
        grpc_addresses: impl IntoIterator<Item = impl Into<String>>,
        config: GrpcConfig,
    ) -> Result<Self> {
        Ok(Self::with_connector(
            grpc_addresses,
            Arc::new(GrpcConnector::new(config)?),
        ))
    }

    /// Creates a client that reaches nodes through `connector`.
    pub fn with_connector(
        seed_addresses: impl IntoIterator<Item = impl Into<String>>,
        connector: Arc<dyn NodeConnector>,
    ) -> Self {
        let seeds = seed_addresses
            .into_iter()
            .map(|address| build_seed(address.into()))
            .collect();
        Self {
            topology: Arc::new(TopologyCache::new(seeds, connector)),
            request_id: None,
            checks_payload_keys: true,
            extends_write_timeouts: false,
            pinned_collection: None,
            admission_rank: None,
            pinned_views: None,
        }
    }

    /// Returns a copy that sends payloads with repeated or reserved JSON keys, for a caller that has
    /// checked its payloads or copies stored ones.
    #[must_use]
    pub fn without_payload_key_check(&self) -> Self {
        Self {
            checks_payload_keys: false,
            ..self.clone()
        }
    }

    /// Returns a copy for which the timeout of a write starts again whenever the leader that works on
    /// it confirms its majority, for up to 10 minutes. A shard without one still fails in time.
    #[must_use]
    pub fn with_extended_write_timeouts(&self) -> Self {
        Self {
            extends_write_timeouts: true,
            ..self.clone()
        }
    }

    /// Sends a write to the leaders of its shards, and retries without applying it twice.
    ///
    /// `OUTCOME_UNKNOWN` means that the write may apply, or applied on only some shards. After any
    /// other error, nothing that this call sent will apply. That says nothing about an earlier
    /// call with the same `request.write_id`: if its outcome was unknown, it stays unknown.
    pub async fn write(
        &self,
        request: WriteRequest,
        options: RequestOptions,
    ) -> Result<WriteResponse> {
        let result = self.route_write(&request, options).await;
        self.replace_truncated_token(result, &request.target, options.timeout)
            .await
    }

    async fn route_write(
        &self,
        request: &WriteRequest,
        options: RequestOptions,
    ) -> Result<WriteResponse> {
        request.validate()?;
        let (Some(target), Some(operation)) = (&request.target, &request.operation) else {
            unreachable!("validate requires target and operation");
        };
        if self.checks_payload_keys {
            operation.check_payload_keys()?;
        }
        self.check_version(
            |version| operation.check_cluster_version(version),
            options.timeout,
        )
        .await?;
        let class = RoutingClass {
            allows_all_tenants: operation.changes_schema(),
            is_read: false,
            has_write_id: request.write_id.is_some(),
            tokens: &[],
        };
        let caller_write_id = request.write_id.as_ref();
        let extension = DeadlineExtension::new(options.timeout.min(MAX_TIMEOUT));
        let deadline_extension = self.extends_write_timeouts.then_some(&extension);
        self.route_request(target, class, options, |route| async move {
            let route = Route {
                deadline_extension,
                ..route
            };
            let (operation, _reservation) = &embed_write(&route.collection.spec, operation).await?;
            Writer {
                route: &route,
                caller_write_id,
                node_id: options.node_id,
            }
            .write(operation)
            .await
            .map_err(|error| match &route.alias {
                Some(alias) => alias.explain_write_error(error),
                None => error,
            })
            .map_err(|error| error.add_token(&route.described_token.lock()))
        })
        .await
    }

    /// Sends a read to one replica of each of its shards and merges the results. It fails unless
    /// every shard answers.
    pub async fn read(
        &self,
        request: ReadRequest,
        options: RequestOptions,
    ) -> Result<ReadResponse> {
        let result = self.route_read(&request, options).await;
        self.topology.sequential_callers.record_read();
        self.replace_truncated_token(result, &request.target, options.timeout)
            .await
    }

    /// Gives an error that has lost its positions those of a later linearizable read.
    async fn replace_truncated_token<T>(
        &self,
        result: Result<T>,
        target: &Option<Target>,
        timeout: Duration,
    ) -> Result<T> {
        let mut error = match result {
            Err(error) if error.has_truncated_token() => error,
            result => return result,
        };
        // An absent collection has no positions.
        let is_cached = |target: &Target| self.find_cached_collection(&target.collection).is_some();
        if !target.as_ref().is_some_and(is_cached) {
            return Err(error);
        }
        let request = ReadRequest {
            target: target.clone(),
            operation: Some(read_request::Operation::Describe(Describe::default())),
            ..ReadRequest::default()
        };
        let options = RequestOptions {
            timeout,
            node_id: None,
        };
        let token = match Box::pin(self.route_read(&request, options)).await {
            Ok(response) => response.token.map(Box::new),
            Err(failure) if failure.code() == ErrorCode::NotFound => failure.token,
            Err(_) => None,
        };
        error.token = token.or(error.token);
        Err(error)
    }

    async fn route_read(
        &self,
        request: &ReadRequest,
        options: RequestOptions,
    ) -> Result<ReadResponse> {
        request.validate()?;
        let (Some(target), Some(operation)) = (&request.target, &request.operation) else {
            unreachable!("validate requires target and operation");
        };
        let check = |version| operation.check_cluster_version(version);
        self.check_version(check, options.timeout).await?;
        let class = RoutingClass {
            allows_all_tenants: request.is_describe(),
            is_read: true,
            has_write_id: false,
            tokens: &request.tokens,
        };
        self.route_request(target, class, options, |mut route| async move {
            if options.node_id.is_none() && is_lookup(operation) {
                admit_lookup(&mut route, self.admission_rank)?;
            }
            let operation = &embed_read(&route.collection.spec, operation).await?;
            Reader {
                route: &route,
                request,
                node_id: options.node_id,
                views: (self.pinned_views.as_deref()).filter(|_| !request.is_describe()),
            }
            .read(operation)
            .await
        })
        .await
    }

    /// Calls `check` with the cluster version, because an older node ignores unknown fields.
    pub(crate) async fn check_version(
        &self,
        check: impl Fn(u32) -> Result<()>,
        timeout: Duration,
    ) -> Result<()> {
        if check(MIN_CLUSTER_VERSION).is_ok() {
            return Ok(());
        }
        let cached = self.topology.get_cached();
        if cached.is_some_and(|topology| check(topology.get_cluster_version()).is_ok()) {
            return Ok(());
        }
        let deadline = Instant::now() + timeout.min(MAX_TIMEOUT);
        let topology = timeout_at(deadline, Box::pin(self.topology.fetch(false)))
            .await
            .map_err(|_| create_topology_timeout(timeout))??;
        check(topology.get_cluster_version())
    }

    fn find_pinned_collection(&self) -> Option<&Arc<CollectionState>> {
        self.pinned_collection.as_ref()?.get()
    }

    /// Returns the collection that `name` stands for in the cache, whatever the age of an alias.
    pub(crate) fn find_cached_collection(&self, name: &str) -> Option<Arc<CollectionState>> {
        (self.find_pinned_collection().cloned())
            .or_else(|| self.topology.find_collection(name))
            .or_else(|| self.topology.find_alias(name))
    }

    async fn resolve_collection(&self, name: &str) -> Result<Arc<CollectionState>> {
        match self.find_pinned_collection() {
            Some(collection) if collection.is_deleted.load(Relaxed) => {
                Err(Error::unavailable(format!(
                    "collection {:?} was deleted during the request",
                    collection.spec.name
                )))
            }
            Some(collection) => Ok(collection.clone()),
            None => self.topology.resolve_collection(name).await,
        }
    }

    /// Records that `collection` has answered. Returns false if another one is pinned.
    fn pin_collection(&self, collection: &Arc<CollectionState>) -> bool {
        (self.pinned_collection.as_ref())
            .is_none_or(|pinned| pinned.get_or_init(|| collection.clone()).uuid == collection.uuid)
    }

    /// Calls `execute`, and again whenever it reveals a tenant's layout or a deleted collection.
    async fn route_request<'a, T, F>(
        &'a self,
        target: &'a Target,
        class: RoutingClass<'_>,
        RequestOptions { timeout, node_id }: RequestOptions,
        execute: impl Fn(Route<'a>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let deadline = Instant::now() + timeout.min(MAX_TIMEOUT);
        // Whether the cached aliases are from a time after the request began.
        let mut has_current_aliases = false;
        let fetch_aliases = || async {
            (timeout_at(deadline, Box::pin(self.topology.fetch(true))).await)
                .map_err(|_| create_topology_timeout(timeout))?
        };
        loop {
            let is_pinned = self.find_pinned_collection().is_some();
            let collection = timeout_at(deadline, self.resolve_collection(&target.collection))
                .await
                .map_err(|_| create_topology_timeout(timeout))??;
            if self.topology.get_cluster_version() < MIN_CLUSTER_VERSION {
                let topology = timeout_at(deadline, Box::pin(self.refresh_topology()))
                    .await
                    .map_err(|_| create_topology_timeout(timeout))??;
                check_min_cluster_version(topology.get_cluster_version())?;
            }
            let mut route =
                Route::new(&self.topology, collection.clone(), &target.tenant, deadline);
            let alias = (self.topology)
                .create_alias_check(&target.collection, &collection, class.has_write_id)
                .map(Arc::new);
            if let Some(alias) = &alias {
                // The session may have used the alias's new collection before the old one is fenced.
                let mut uuids = class.tokens.iter().map(|token| &*token.collection_uuid);
                if !is_pinned
                    && !has_current_aliases
                    && uuids.any(|uuid| !["", &collection.uuid].contains(&uuid))
                {
                    fetch_aliases().await?;
                    has_current_aliases = true;
                    continue;
                }
                // Before cluster version 5, the lease has confirmed it.
                let has_lease = self.topology.get_cluster_version() < CLUSTER_VERSION_5;
                (alias.is_confirmed)
                    .fetch_or(is_pinned || has_current_aliases || has_lease, Relaxed);
                route.alias = Some(alias.clone());
            }
            let is_confirmed = || alias.as_ref().is_none_or(|alias| alias.is_confirmed());
            if let Err(error) = route.check_tenant(class.allows_all_tenants) {
                // The cached spec may be that of a deleted collection with the same name.
                let fetch = timeout_at(deadline, Box::pin(self.fetch_current_topology())).await;
                has_current_aliases = matches!(fetch, Ok(Ok(_)));
                if collection.is_deleted.load(Relaxed) || (has_current_aliases && !is_confirmed()) {
                    continue;
                }
                return Err(match fetch {
                    Ok(Ok(_)) => error,
                    _ => Error::unavailable(format!(
                        "the catalog did not confirm the cached collection: {}",
                        error.message
                    )),
                });
            }
            let routed_version = route.layout_version;
            match execute(route).await {
                // The router's own refusal may rest on the spec of the alias's former collection.
                Err(error)
                    if error.is_alias_outdated || (error.is_final_refusal() && !is_confirmed()) =>
                {
                    fetch_aliases().await?;
                    has_current_aliases = true;
                }
                Err(error) if error.code() == ErrorCode::StaleTopology => {}
                Err(error) if error.code() == ErrorCode::StaleLayout => {
                    let (layouts, spec) = (&collection.layouts, &collection.spec);
                    layouts.insert_correction(spec, &target.tenant, routed_version, &error)?;
                }
                result => {
                    // A concurrent request may have pinned the other collection of a switch.
                    if is_confirmed() && !self.pin_collection(&collection) && class.is_read {
                        continue;
                    }
                    if let (Err(error), Some(node_id)) = (&result, node_id) {
                        let route =
                            Route::new(&self.topology, collection, &target.tenant, deadline);
                        refresh_layout_in_background(&route, node_id, error);
                    }
                    return result;
                }
            }
        }
    }
}

fn create_topology_timeout(timeout: Duration) -> Error {
    Error::unavailable(format!("the topology was not available within {timeout:?}"))
}
