//! Keeps a leader from proposing a tenant's other writes while one needs its items unchanged.
//!
//! It ensures only progress. The state machine defers a write that gets past it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

type Lock = tokio::sync::Mutex<()>;
pub type TenantGuard = OwnedMutexGuard<()>;

/// A lock exists only while it is held or awaited.
#[derive(Default)]
pub struct TenantLocks(Mutex<HashMap<String, Weak<Lock>>>);

impl TenantLocks {
    pub async fn lock_tenant(&self, tenant: &str) -> TenantGuard {
        self.find_or_add_lock(tenant).lock_owned().await
    }

    pub fn try_lock_tenant(&self, tenant: &str) -> Option<TenantGuard> {
        self.find_or_add_lock(tenant).try_lock_owned().ok()
    }

    /// Returns the wait for the current holder and the earlier waiters, if there are any.
    pub fn wait_for_holder(&self, tenant: &str) -> Option<impl Future<Output = ()> + use<>> {
        let lock = self.0.lock().get(tenant)?.upgrade()?;
        Some(async move { drop(lock.lock().await) })
    }

    fn find_or_add_lock(&self, tenant: &str) -> Arc<Lock> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        locks
            .get(tenant)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                let lock = Arc::default();
                locks.insert(tenant.to_owned(), Arc::downgrade(&lock));
                lock
            })
    }
}
