//! The client ids under which a shard records a write and finds its earlier attempts.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128_with_seed;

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

fn scope_to_layout(client_id: &mut Bytes, layout_version: u64) {
    if layout_version != 0 {
        let hash = xxh3_128_with_seed(client_id, layout_version);
        *client_id = Bytes::copy_from_slice(&hash.to_le_bytes());
    }
}

impl WriteId {
    /// Returns the id under which a caller's write is sent with `layout_version`.
    ///
    /// A router that lacks a tenant's layout sends the whole batch to the home shard. If that had the
    /// id of the home shard's part of an earlier, partly applied attempt, the shard would acknowledge
    /// the whole batch as a duplicate.
    #[must_use]
    pub fn scope_to_layout(&self, layout_version: u64) -> Self {
        let mut scoped_id = self.clone();
        (scoped_id.unscoped_client_ids.iter_mut())
            .chain(&mut scoped_id.alternate_client_id)
            .chain([&mut scoped_id.client_id])
            .for_each(|client_id| scope_to_layout(client_id, layout_version));
        scoped_id
    }

    /// Like [`Self::scope_to_layout`], for a node that may still call [`Self::scope_to_tenant`].
    #[must_use]
    pub fn scope_to_layout_before_tenant(&self, layout_version: u64) -> Self {
        let client_ids = [&self.client_id]
            .into_iter()
            .chain(&self.alternate_client_id);
        Self {
            original_client_ids: Vec::from_iter(
                client_ids.filter(|_| layout_version != 0).cloned(),
            ),
            ..self.scope_to_layout(layout_version)
        }
    }

    /// Moves the ids that a shard looks up as they are into the namespace of `tenant`. For an id from
    /// [`Self::scope_to_layout_before_tenant`], the result is as if the tenant had come first.
    pub fn scope_to_tenant(&mut self, tenant: &str, layout_version: u64) {
        if self.unscoped_client_ids.is_empty() {
            self.unscoped_client_ids = vec![self.client_id.clone()];
        }
        let mut original_ids = std::mem::take(&mut self.original_client_ids).into_iter();
        for client_id in [&mut self.client_id]
            .into_iter()
            .chain(&mut self.alternate_client_id)
        {
            match original_ids.next() {
                Some(original_id) => {
                    *client_id = scope_to_tenant(&original_id, tenant);
                    scope_to_layout(client_id, layout_version);
                }
                None => *client_id = scope_to_tenant(client_id, tenant),
            }
        }
    }

    /// Returns whether a router allocated `client_id`. It has one sequence for all tenants, and is
    /// sent to only one collection UUID.
    pub fn is_allocated(&self) -> bool {
        self.client_id.starts_with(&ALLOCATED_ID_PREFIX)
    }

    /// Returns the client id that is the same with every API key.
    pub fn get_unscoped_client_id(&self) -> &Bytes {
        self.unscoped_client_ids.first().unwrap_or(&self.client_id)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_do_not_depend_on_whether_a_node_or_its_caller_routes_the_write() {
        let client_ids = [1, 2].map(|byte| Bytes::from(vec![byte; CLIENT_ID_BYTES]));
        let http_id = WriteId {
            client_id: client_ids[0].clone(),
            alternate_client_id: Some(client_ids[1].clone()),
            unscoped_client_ids: client_ids.to_vec(),
            ..WriteId::default()
        };
        let grpc_id = WriteId {
            client_id: client_ids[0].clone(),
            ..WriteId::default()
        };
        for write_id in [http_id, grpc_id] {
            for layout_version in [0, 7] {
                let mut unrouted_id = write_id.clone();
                unrouted_id.scope_to_tenant("acme", 0);
                let mut routed_id = write_id.scope_to_layout_before_tenant(layout_version);
                routed_id.scope_to_tenant("acme", layout_version);
                assert_eq!(routed_id, unrouted_id.scope_to_layout(layout_version));
            }
        }
    }
}
