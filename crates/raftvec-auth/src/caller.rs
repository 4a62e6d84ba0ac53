//! The authenticated sender of requests.

use std::sync::Arc;

use http::{Extensions, HeaderMap, header};
use raftvec_api::limits::CLIENT_ID_BYTES;
use raftvec_api::sharding::get_tenant;
use raftvec_api::{
    API_KEY_HEADER, ApiKeyScope, Error, ErrorCode, ReadRequest, Result, Target, WriteId,
    WriteRequest,
};

use crate::key_store::{KeyHash, KeyState};
use crate::permissions::Permissions;
use crate::{Action, KeyStore};

/// The sender of a request or of a stream of requests. Each check looks its key up again, so a
/// change to the keys also applies to open streams.
#[derive(Clone)]
pub struct Caller {
    key: Option<(Arc<KeyStore>, KeyHash)>,
    /// The tenants of a key that a proxy passes on. The nodes check everything else.
    proxied_permissions: Option<Arc<Permissions>>,
}

/// Returns the value of the `api-key` header, or else a bearer token.
pub fn find_api_key(headers: &HeaderMap) -> Option<&[u8]> {
    let get_bearer_token = || {
        let value = headers.get(header::AUTHORIZATION)?.as_bytes();
        let (scheme, token) = value.split_first_chunk::<7>()?;
        scheme.eq_ignore_ascii_case(b"Bearer ").then_some(token)
    };
    let key = headers.get(API_KEY_HEADER).map(|key| key.as_bytes());
    key.or_else(get_bearer_token)
}

impl Caller {
    /// A peer, or any client of a node that has no keys.
    pub const UNRESTRICTED: Self = Self {
        key: None,
        proxied_permissions: None,
    };

    /// Creates the caller of a proxy, whose key covers `scope`.
    pub fn for_proxy(scope: ApiKeyScope) -> Self {
        let mut permissions = Permissions::UNRESTRICTED;
        permissions.tenants =
            (!scope.tenants.is_empty()).then(|| scope.tenants.into_iter().collect());
        Self {
            proxied_permissions: Some(Arc::new(permissions)),
            ..Self::UNRESTRICTED
        }
    }

    /// Identifies the sender by [`find_api_key`].
    pub fn authenticate(keys: &Arc<KeyStore>, headers: &HeaderMap) -> Result<Self> {
        let key = find_api_key(headers).ok_or_else(|| {
            Error::new(ErrorCode::Unauthenticated, "the api-key header is missing")
        })?;
        let hash = blake3::hash(key);
        keys.inspect_key(&hash, |_| {
            Ok(Self {
                key: Some((keys.clone(), hash)),
                ..Self::UNRESTRICTED
            })
        })
    }

    /// Returns the caller that the node's authentication layer attached to a request.
    pub fn from_extensions(extensions: &Extensions) -> Result<Self> {
        extensions.get().cloned().ok_or_else(|| {
            Error::new(
                ErrorCode::Unauthenticated,
                "the request was not authenticated",
            )
        })
    }

    /// Counts a request that takes one action against the rate limit, and checks that action.
    pub fn authorize(&self, action: Action) -> Result<()> {
        self.count_request()?;
        self.check_action(action)
    }

    /// Authorizes one read, routed or not.
    pub fn authorize_read(&self, request: &ReadRequest) -> Result<()> {
        self.authorize(Action::Read(get_tenant(&request.target)))
    }

    /// Authorizes one write, routed or not, and [scopes](Self::scope_write_id) its id.
    pub fn authorize_write(&self, request: &mut WriteRequest) -> Result<()> {
        let tenant = get_tenant(&request.target);
        let operation = request.operation.as_ref();
        let operation = operation.ok_or_else(|| Error::invalid_argument("operation is missing"))?;
        self.authorize(Action::Write(tenant, operation))?;
        let layout_version = request
            .target
            .as_ref()
            .map_or(0, Target::get_layout_version);
        self.scope_write_id(tenant, layout_version, &mut request.write_id)
    }

    /// Fails with `OVERLOADED` if the key has exceeded its request rate.
    pub fn count_request(&self) -> Result<()> {
        self.count_queries(1, 0)
    }

    /// Counts each query as a request, except for the `prepaid_count` that are counted already.
    pub fn count_queries(&self, query_count: usize, prepaid_count: usize) -> Result<()> {
        self.inspect_key(|key| key.count_queries(query_count, prepaid_count))
    }

    /// Fails with `PERMISSION_DENIED` unless the key permits `action`.
    pub fn check_action(&self, action: Action) -> Result<()> {
        self.inspect_permissions(|permissions| permissions.check_action(action))
    }

    /// Moves the id into a namespace of `tenant`, if the key is limited to tenants. `layout_version` is
    /// that of the request's route, or 0.
    ///
    /// A shard also looks up `client_id` as it is, and before cluster version 3 records it so. With
    /// another tenant's client id, a caller could otherwise read that tenant's recorded results, or
    /// have its next write acknowledged as a duplicate and discarded.
    pub fn scope_write_id(
        &self,
        tenant: &str,
        layout_version: u64,
        write_id: &mut Option<WriteId>,
    ) -> Result<()> {
        let Some(write_id) = write_id else {
            return Ok(());
        };
        // An id of another length is left for validation to refuse.
        if write_id.client_id.len() == CLIENT_ID_BYTES
            && self.inspect_key(|key| Ok(key.permissions.tenants.is_some()))?
        {
            write_id.scope_to_tenant(tenant, layout_version);
        }
        write_id.original_client_ids.clear();
        Ok(())
    }

    /// Returns the tenant of a key that is limited to exactly one.
    pub fn get_only_tenant(&self) -> Result<Option<String>> {
        self.inspect_permissions(|permissions| {
            let tenants = permissions.tenants.as_ref();
            Ok(tenants
                .filter(|tenants| tenants.len() == 1)
                .and_then(|tenants| tenants.first().cloned()))
        })
    }

    /// Returns the tenants of the key, or `None` if the node has no keys.
    pub fn get_scope(&self) -> Result<Option<ApiKeyScope>> {
        self.inspect_key(|key| {
            let tenants = Vec::from_iter(key.permissions.tenants.iter().flatten().cloned());
            Ok(Some(ApiKeyScope { tenants }))
        })
    }

    fn inspect_permissions<T: Default>(
        &self,
        inspect: impl FnOnce(&Permissions) -> Result<T>,
    ) -> Result<T> {
        match &self.proxied_permissions {
            Some(permissions) => inspect(permissions),
            None => self.inspect_key(|key| inspect(&key.permissions)),
        }
    }

    /// Returns the default value for an unrestricted caller.
    fn inspect_key<T: Default>(&self, inspect: impl FnOnce(&KeyState) -> Result<T>) -> Result<T> {
        match &self.key {
            Some((keys, hash)) => keys.inspect_key(hash, inspect),
            None => Ok(T::default()),
        }
    }
}
