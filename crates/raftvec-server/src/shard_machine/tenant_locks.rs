//! Keeps a leader from proposing a tenant's other writes while one needs its items unchanged.
//!
//! It ensures only progress. The state machine defers a write that gets past it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, OwnedRwLockReadGuard, RwLock, RwLockWriteGuard};

type Lock = tokio::sync::Mutex<()>;
pub type TenantGuard = (OwnedMutexGuard<()>, Option<OwnedRwLockReadGuard<()>>);

#[derive(Default)]
pub struct TenantLocks {
    /// A lock exists only while it is held or awaited.
    by_tenant: Mutex<HashMap<String, Weak<Lock>>>,
    /// Is granted in the order of the requests, so a waiting writer holds back new readers.
    all_tenants: Arc<RwLock<()>>,
}

impl TenantLocks {
    pub async fn lock_tenant(&self, tenant: &str) -> TenantGuard {
        loop {
            // Waiting for the tenant with the shared lock would put its whole queue before a write
            // for all tenants, and waiting for that write with the tenant's lock would stop its upserts.
            drop(self.all_tenants.read().await);
            let guard = self.find_or_add_lock(tenant).lock_owned().await;
            if let Ok(shared_guard) = self.all_tenants.clone().try_read_owned() {
                return (guard, Some(shared_guard));
            }
        }
    }

    /// Waits for the current holders of tenants' locks, and keeps new ones waiting.
    pub async fn lock_all_tenants(&self) -> RwLockWriteGuard<'_, ()> {
        self.all_tenants.write().await
    }

    /// Ignores the lock of all tenants, whose holder waits for the bulk write that the caller resumes.
    pub fn try_lock_tenant(&self, tenant: &str) -> Option<TenantGuard> {
        Some((self.find_or_add_lock(tenant).try_lock_owned().ok()?, None))
    }

    /// Returns the wait for the current holder and the earlier waiters, if there are any.
    pub fn wait_for_holder(&self, tenant: &str) -> Option<impl Future<Output = ()> + use<>> {
        let lock = self.by_tenant.lock().get(tenant)?.upgrade()?;
        Some(async move { drop(lock.lock().await) })
    }

    fn find_or_add_lock(&self, tenant: &str) -> Arc<Lock> {
        let mut locks = self.by_tenant.lock();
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
