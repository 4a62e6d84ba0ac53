//! Derives the same ids on any node or proxy from a request with an `Idempotency-Key`.

use axum::http::{Method, Uri};
use bytes::Bytes;
use raftvec_api::WriteId;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

/// The ids also cover the target and the body, so that reusing a key for another write cannot
/// silently discard that write.
pub(crate) struct KeyedRequest {
    pub key: String,
    pub method: Method,
    /// Nested routers have removed the collection from its path.
    pub uri: Uri,
    pub body: Vec<Bytes>,
}

impl KeyedRequest {
    /// Returns the id of the request's write at `write_index`, for `tenant`.
    ///
    /// Earlier releases hash the tenant header, so `client_id` does too. The id also lists the client
    /// id of an attempt that differs only in whether it has that header.
    pub fn derive_write_id(
        &self,
        header_tenant: Option<&str>,
        tenant: &str,
        write_index: usize,
    ) -> WriteId {
        let header_tenant = header_tenant.unwrap_or_default();
        let other_header_tenant = if header_tenant.is_empty() { tenant } else { "" };
        let mut write_id = WriteId {
            client_id: self.compute_client_id(header_tenant, write_index),
            sequence: 1,
            ..WriteId::default()
        };
        if other_header_tenant != header_tenant {
            let other_id = self.compute_client_id(other_header_tenant, write_index);
            write_id.unscoped_client_ids = vec![write_id.client_id.clone(), other_id.clone()];
            write_id.alternate_client_id = Some(other_id);
        }
        write_id
    }

    /// Returns the id of a change of `collection`, or of the cluster if that is empty.
    pub fn derive_request_id(&self, collection: &str) -> Bytes {
        let hash = xxh3_128(&[&self.compute_client_id("", 0), collection.as_bytes()].concat());
        Bytes::copy_from_slice(&hash.to_le_bytes())
    }

    fn compute_client_id(&self, header_tenant: &str, write_index: usize) -> Bytes {
        // The seed 0 gives the ids of earlier releases.
        let mut hasher = Xxh3::with_seed(write_index as u64);
        for field in [
            &self.key,
            header_tenant,
            self.method.as_str(),
            self.uri.path(),
        ] {
            hasher.update(&(field.len() as u64).to_le_bytes());
            hasher.update(field.as_bytes());
        }
        self.body.iter().for_each(|part| hasher.update(part));
        Bytes::copy_from_slice(&hasher.digest128().to_le_bytes())
    }
}
