//! What a node has recently learned about peers outside the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_replication::NodeId;
use tokio::time::Instant;

/// Peers repeat their probes for as long as an entry matters.
const ENTRY_LIFETIME: Duration = Duration::from_secs(10);
const MAX_ENTRY_COUNT: usize = 4_096;

/// A bounded map whose entries expire.
struct ExpiringMap<K, V>(Mutex<BTreeMap<K, (V, Instant)>>);

impl<K, V> Default for ExpiringMap<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord + Clone, V: Clone> ExpiringMap<K, V> {
    fn insert(&self, key: K, value: V) {
        let now = Instant::now();
        let mut entries = self.0.lock();
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.retain(|existing, (_, expiry)| *expiry > now && *existing != key);
        }
        if entries.len() < MAX_ENTRY_COUNT {
            entries.insert(key, (value, now + ENTRY_LIFETIME));
        }
    }

    fn get(&self, key: &K) -> Option<V> {
        let entries = self.0.lock();
        let (value, expiry) = entries.get(key)?;
        (*expiry > Instant::now()).then(|| value.clone())
    }

    fn list_entries(&self) -> Vec<(K, V)> {
        let now = Instant::now();
        let mut entries = self.0.lock();
        entries.retain(|_, (_, expiry)| *expiry > now);
        entries
            .iter()
            .map(|(key, (value, _))| (key.clone(), value.clone()))
            .collect()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ContactKind {
    /// It has not joined a cluster.
    Waiting,
    /// It has a newer copy of the catalog than this node had.
    NewerCatalog,
}

#[derive(Clone)]
pub(crate) struct ChangedAddress {
    pub peer_address: String,
    /// The node itself reported it. Only these are relayed, so an obsolete one cannot circulate.
    pub is_direct: bool,
}

#[derive(Default)]
pub(crate) struct Contacts {
    /// Senders of probes, by peer address.
    senders: ExpiringMap<String, ContactKind>,
    /// Addresses that the catalog has not recorded yet. Without them, catalog replicas that all
    /// changed their addresses could never elect the leader that records the change.
    changed_addresses: ExpiringMap<NodeId, ChangedAddress>,
    /// The first member of a cluster that probed this node before it had joined one.
    pub first_member_address: OnceLock<String>,
    /// Addresses at which this process itself has answered.
    own_addresses: Mutex<BTreeSet<String>>,
    /// Join addresses at which another process has answered.
    pub answered_join_addresses: Mutex<BTreeSet<String>>,
}

impl Contacts {
    pub fn add_own_address(&self, address: &str) {
        self.own_addresses.lock().insert(address.to_owned());
    }

    pub fn is_own_address(&self, address: &str) -> bool {
        self.own_addresses.lock().contains(address)
    }

    pub fn add_sender(&self, peer_address: String, kind: ContactKind) {
        self.senders.insert(peer_address, kind);
    }

    pub fn list_senders(&self, kind: ContactKind) -> Vec<String> {
        let senders = self.senders.list_entries().into_iter();
        senders
            .filter_map(|(address, sender_kind)| (sender_kind == kind).then_some(address))
            .collect()
    }

    pub fn add_changed_address(&self, node_id: NodeId, address: ChangedAddress) {
        let has_direct_entry = self
            .changed_addresses
            .get(&node_id)
            .is_some_and(|entry| entry.is_direct);
        if address.is_direct || !has_direct_entry {
            self.changed_addresses.insert(node_id, address);
        }
    }

    pub fn find_changed_address(&self, node_id: NodeId) -> Option<String> {
        Some(self.changed_addresses.get(&node_id)?.peer_address)
    }

    pub fn list_direct_addresses(&self) -> Vec<(NodeId, String)> {
        let entries = self.changed_addresses.list_entries().into_iter();
        entries
            .filter_map(|(node_id, entry)| entry.is_direct.then_some((node_id, entry.peer_address)))
            .collect()
    }
}
