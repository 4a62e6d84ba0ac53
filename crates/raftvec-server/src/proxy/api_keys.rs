//! Asks the cluster whether each caller's API key is valid, and which tenants it covers.
//!
//! The nodes authorize every read and write themselves. The cached answer only supplies the default
//! tenant, and keeps callers without a valid key from the cached topology and from the metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use hashbrown::HashMap;
use parking_lot::Mutex;
use raftvec_api::{Error, ErrorCode, Result};
use raftvec_auth::{Caller, find_api_key};
use raftvec_client::{Client, GrpcConnector};

use super::connector::{KeyConnector, ProxyConnector, REQUEST_KEY};
use crate::ingress::admission::Protocol;
use crate::ingress::authentication::{check_host, check_origin};

/// An older answer is refreshed in the background.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A request waits for the refresh of an older answer.
const MAX_AGE: Duration = Duration::from_secs(2);
/// A node without keys accepts any. At this count, the answers older than [`MAX_AGE`] are dropped.
const MAX_KEY_COUNT: usize = 1 << 16;

#[derive(Clone)]
struct VerifiedKey {
    caller: Caller,
    connector: Arc<KeyConnector>,
    /// Whether the cluster requires keys, so that this one proves something.
    is_checked: bool,
    /// When the last verification began.
    verification_time: Instant,
    /// The next verification, which concurrent requests share.
    refresh: Option<Shared<BoxFuture<'static, Result<VerifiedKey>>>>,
}

pub struct ApiKeyCache {
    client: Client,
    connector: Arc<ProxyConnector>,
    /// Whether other machines can reach the proxy.
    is_public: bool,
    /// `--http-addr`, unless the proxy serves it with TLS.
    plaintext_address: Option<String>,
    /// The requests without a key have the empty one.
    keys: Mutex<HashMap<String, VerifiedKey>>,
}

impl ApiKeyCache {
    pub fn new(
        client: Client,
        connector: Arc<ProxyConnector>,
        is_public: bool,
        plaintext_address: Option<String>,
    ) -> Arc<Self> {
        Arc::new(Self {
            client,
            connector,
            is_public,
            plaintext_address,
            keys: Mutex::default(),
        })
    }

    /// Attaches a [`Caller`] to `request`.
    pub async fn authenticate(
        self: &Arc<Self>,
        request: &mut Request,
    ) -> Result<Arc<KeyConnector>> {
        let key = str::from_utf8(find_api_key(request.headers()).unwrap_or_default())
            .map_err(|_| Error::new(ErrorCode::Unauthenticated, "the API key is not UTF-8"))?;
        let verified_key = self.get_verified_key(key).await?;
        if !verified_key.is_checked {
            if self.is_public {
                return Err(Error::new(
                    ErrorCode::PermissionDenied,
                    "the proxy's --http-addr is not a loopback address, so the nodes need \
                     --api-key-file",
                ));
            }
            check_origin(request.headers())?;
            if let Some(address) = &self.plaintext_address {
                check_host(request.headers(), address)?;
            }
        }
        request.extensions_mut().insert(verified_key.caller);
        Ok(verified_key.connector)
    }

    async fn get_verified_key(self: &Arc<Self>, key: &str) -> Result<VerifiedKey> {
        let cached = self.keys.lock().get_mut(key).map(|cached| {
            let age = cached.verification_time.elapsed();
            cached.refresh.take_if(|refresh| refresh.peek().is_some());
            if age > REFRESH_INTERVAL && cached.refresh.is_none() {
                let (cache, key) = (self.clone(), key.to_owned());
                let connector = cached.connector.connector.clone();
                let refresh = async move { cache.verify_key(&key, connector).await };
                tokio::spawn(cached.refresh.insert(refresh.boxed().shared()).clone());
            }
            (cached.clone(), age)
        });
        let Some((cached, age)) = cached else {
            let connector = match key {
                "" => self.connector.without_key.clone(),
                _ => Arc::new(self.connector.without_key.with_api_key(key)?),
            };
            return Box::pin(self.verify_key(key, connector)).await;
        };
        let Some(refresh) = cached.refresh.clone().filter(|_| age > MAX_AGE) else {
            return Ok(cached);
        };
        refresh.await.or_else(|error| match error.code() {
            // A node checks the key before its rate limit and its load.
            ErrorCode::Overloaded => Ok(cached),
            ErrorCode::Unavailable if !cached.is_checked => Ok(cached),
            _ => Err(error),
        })
    }

    async fn verify_key(&self, key: &str, connector: Arc<GrpcConnector>) -> Result<VerifiedKey> {
        let verification_time = Instant::now();
        let key_connector = Arc::new(KeyConnector {
            connector: connector.clone(),
            unreported_refusals: Mutex::default(),
        });
        let description = REQUEST_KEY.scope(key_connector.clone(), self.client.describe_api_key());
        let scope = description.await.inspect_err(|error| {
            if error.code() == ErrorCode::Unauthenticated {
                self.keys.lock().remove(key);
            }
        })?;
        let is_checked = scope.is_some();
        let verified_key = VerifiedKey {
            caller: Caller::for_proxy(scope.unwrap_or_default()),
            connector: key_connector,
            is_checked,
            verification_time,
            refresh: None,
        };
        self.connector.set_topology_key(connector);
        let mut keys = self.keys.lock();
        if keys.len() >= MAX_KEY_COUNT {
            keys.retain(|_, cached| cached.verification_time.elapsed() < MAX_AGE);
        }
        keys.insert(key.to_owned(), verified_key.clone());
        Ok(verified_key)
    }
}

/// Attaches a [`Caller`] to each request for `router`, whose routes do not call the cluster.
pub fn add_authentication_layer(router: Router, keys: Arc<ApiKeyCache>) -> Router {
    router.layer(from_fn_with_state(
        keys,
        async |State(keys): State<Arc<ApiKeyCache>>, mut request: Request, next: Next| match keys
            .authenticate(&mut request)
            .await
        {
            Ok(_) => next.run(request).await,
            Err(error) => Protocol::Http.format_error(error),
        },
    ))
}
