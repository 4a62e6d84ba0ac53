//! The state that the workload's clients share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::{Node, SessionToken, Target};
use raftvec_client::{Client, GrpcConfig};
use tokio_util::sync::CancellationToken;

use super::WorkloadOptions;
use super::migration::MigrationState;
use super::tenants::{APPEND_ONLY_TENANT, Tenant};
use crate::recorder::Recorder;

/// Time between attempts of a request that must succeed.
pub const RETRY_DELAY: Duration = Duration::from_millis(50);

/// How to reach a cluster.
#[derive(Clone)]
pub struct Endpoints {
    /// gRPC addresses of some of its nodes.
    pub addresses: Vec<String>,
    /// TLS settings and API key.
    pub config: GrpcConfig,
}

impl Endpoints {
    pub(crate) fn create_client(&self) -> raftvec_api::Result<Client> {
        Client::new(&self.addresses, self.config.clone())
    }
}

pub struct Context {
    pub endpoints: Endpoints,
    pub recorder: Arc<Recorder>,
    pub collection_name: String,
    /// The token of a session that includes every response to any client.
    pub session_token: Mutex<SessionToken>,
    pub migration: Mutex<MigrationState>,
    pub options: WorkloadOptions,
    /// The nodes at the start of the run.
    pub nodes: Vec<Node>,
    /// An edit is retried until it is acknowledged, so no shard may refuse it for its generations.
    /// It holds this for reading, and the migration acquires it for writing after each stage.
    pub edit_lock: tokio::sync::RwLock<()>,
    pub next_client_index: AtomicU32,
    pub next_write_id: AtomicU64,
    pub next_appended_id: AtomicU64,
    pub declared_tenant_count: AtomicU32,
    pub stop: CancellationToken,
}

impl Context {
    pub fn build_target(&self, tenant: String) -> Option<Target> {
        Some(Target {
            collection: self.collection_name.clone(),
            tenant,
            route: None,
        })
    }

    /// Returns a bound on the ids that have been written to `tenant`.
    pub fn get_id_count(&self, tenant: &Tenant) -> u64 {
        if tenant.index == APPEND_ONLY_TENANT.index {
            self.next_appended_id.load(Relaxed)
        } else {
            tenant.id_count
        }
    }

    pub fn advance_session(&self, token: Option<&SessionToken>) {
        if let Some(token) = token {
            self.session_token.lock().merge(token);
        }
    }

    /// Returns `true` after `duration`, or `false` as soon as the workload is stopping.
    pub async fn sleep_unless_stopped(&self, duration: Duration) -> bool {
        tokio::time::timeout(duration, self.stop.cancelled())
            .await
            .is_err()
    }
}
