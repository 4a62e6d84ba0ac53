//! Expiring pins on the snapshots that a donor has offered.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_snapshot::Snapshot;
use tokio::time::Instant;

use crate::protocol::SnapshotId;

/// Time from a lease's last use to its expiry. It covers a restart of the receiver.
const LEASE_DURATION: Duration = Duration::from_secs(60);

struct Lease {
    snapshot: Snapshot,
    expiry: Instant,
}

type Leases = Mutex<BTreeMap<SnapshotId, Lease>>;

/// The leases of one repository. All receivers of a snapshot share one lease.
#[derive(Clone, Default)]
pub(crate) struct LeaseTable(Arc<Leases>);

impl LeaseTable {
    pub fn grant_lease(&self, id: SnapshotId, snapshot: Snapshot) {
        let expiry = Instant::now() + LEASE_DURATION;
        if self
            .0
            .lock()
            .insert(id, Lease { snapshot, expiry })
            .is_none()
        {
            let leases = Arc::downgrade(&self.0);
            tokio::spawn(async move {
                while let Some(expiry) = remove_if_expired(&leases, id) {
                    tokio::time::sleep_until(expiry).await;
                }
            });
        }
    }

    pub fn renew_lease(&self, id: SnapshotId) {
        if let Some(lease) = self.0.lock().get_mut(&id) {
            lease.expiry = Instant::now() + LEASE_DURATION;
        }
    }

    pub fn get_snapshot(&self, id: SnapshotId) -> Option<Snapshot> {
        Some(self.0.lock().get(&id)?.snapshot.clone())
    }
}

/// Returns the expiry of the lease if it still exists afterwards.
fn remove_if_expired(leases: &Weak<Leases>, id: SnapshotId) -> Option<Instant> {
    let leases = leases.upgrade()?;
    let mut leases = leases.lock();
    let expiry = leases.get(&id)?.expiry;
    if expiry > Instant::now() {
        return Some(expiry);
    }
    leases.remove(&id);
    None
}
