//! The client ids under which a shard records a write and finds its earlier attempts.

use bytes::Bytes;

use crate::WriteId;
use crate::limits::CLIENT_ID_BYTES;

/// Starts each client id that a router allocates. The other 12 bytes are random.
pub const ALLOCATED_ID_PREFIX: [u8; 4] = [0xe5, 0x1c, 0x9a, 0x73];

/// Returns `client_id` in the namespace of `tenant`. The hash is cryptographic, so a caller cannot
/// choose a `client_id` that reaches another tenant's record.
pub fn scope_to_tenant(client_id: &[u8], tenant: &str) -> Bytes {
    let mut hasher = blake3::Hasher::new();
    let hash = hasher
        .update(client_id)
        .update(tenant.as_bytes())
        .finalize();
    Bytes::copy_from_slice(&hash.as_bytes()[..CLIENT_ID_BYTES])
}

impl WriteId {
    /// Returns whether a router allocated `client_id`. It has one sequence for all tenants, and is
    /// sent to only one collection UUID.
    pub fn is_allocated(&self) -> bool {
        self.client_id.starts_with(&ALLOCATED_ID_PREFIX)
    }

    /// Returns the client id that is the same with every API key.
    pub fn get_unscoped_client_id(&self) -> &Bytes {
        self.unscoped_client_ids.first().unwrap_or(&self.client_id)
    }

    /// Iterates over the ids that a shard looks up as they are, and that an API key must scope.
    pub fn iter_scoped_ids_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        (self.alternate_client_id.iter_mut()).chain([&mut self.client_id])
    }

    /// Lists the client ids whose records may hold an attempt of this write for `tenant`, from
    /// cluster version 3. The first one records a new write. The last one is `client_id` itself,
    /// under which earlier cluster versions recorded it.
    pub fn list_record_ids(&self, tenant: &str) -> Vec<Bytes> {
        let mut record_ids = Vec::new();
        if !self.is_allocated() || !self.unscoped_client_ids.is_empty() {
            let client_ids = self.unscoped_client_ids.iter().chain([&self.client_id]);
            record_ids.extend(client_ids.map(|client_id| scope_to_tenant(client_id, tenant)));
        }
        record_ids.push(self.client_id.clone());
        record_ids
    }
}
