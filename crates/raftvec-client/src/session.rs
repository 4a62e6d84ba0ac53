//! Typed operations on one collection, with read-your-writes and monotonic reads.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::read_request::Operation as ReadOperation;
use raftvec_api::write_request::Operation as WriteOperation;
use raftvec_api::{
    Backfill, BackfillVector, ConditionalUpsert, Count, CreateTenant, DeclareTenant, DeleteTenant,
    Describe, Description, Error, Facet, Filter, GenerationChange, Get, IdList, Item, ItemId,
    ItemPage, MoveTenant, OrderedItem, OrderedScroll, PayloadEdit, PayloadFieldType,
    PayloadIndexChange, PayloadIndexSpec, Projection, Query, QueryResult, ReadRequest,
    ReadResponse, Result, Scroll, SessionToken, Target, TenantLayout, TenantMove, TenantPolicy,
    UpdateVectors, Upsert, ValueCount, WriteId, WriteRequest, WriteResponse, generation_change,
    payload_edit, payload_index_change,
};

use crate::client::MAX_TIMEOUT;
use crate::read::admission::draw_admission_rank;
use crate::read::merge::{
    extract_count, extract_description, extract_ordered_items, extract_page, extract_query_result,
    extract_value_counts,
};
use crate::session_tokens::SessionTokens;
use crate::{Client, PinnedViews, RequestOptions, RequestScope};

/// Sends its token with every read, and advances it with every response and error. A read therefore sees
/// all that the session has written or read before.
///
/// Clones, and the copies that the `with_` methods return, share the token. Writes have the
/// outcomes of [`Client::write`].
#[derive(Clone)]
pub struct Session {
    client: Client,
    target: Target,
    read_options: RequestOptions,
    write_options: RequestOptions,
    max_staleness_ms: Option<u64>,
    has_linearizable_reads: bool,
    /// See [`Self::with_session_reads_of`].
    session_read_uuid: Option<Arc<str>>,
    tokens: Arc<Mutex<SessionTokens>>,
}

impl Client {
    /// Starts a session on `collection`.
    pub fn open_session(&self, collection: impl Into<String>) -> Session {
        Session::new(self.clone(), collection.into())
    }
}

impl Session {
    fn new(client: Client, collection: String) -> Self {
        Self {
            client,
            target: Target {
                collection,
                ..Target::default()
            },
            read_options: RequestOptions::default(),
            write_options: RequestOptions::default(),
            max_staleness_ms: None,
            has_linearizable_reads: false,
            session_read_uuid: None,
            tokens: Arc::default(),
        }
    }

    /// Returns a copy that operates on `tenant`.
    #[must_use]
    pub fn with_tenant(&self, tenant: impl Into<String>) -> Self {
        let mut session = self.clone();
        session.target.tenant = tenant.into();
        session
    }

    /// The session and its copies stay with the collection that answers first, and fail once that is
    /// deleted. Until then, a write must not overlap another operation.
    #[must_use]
    pub fn with_pinned_collection(mut self) -> Self {
        self.client.pinned_collection = Some(Arc::default());
        self
    }

    /// For the session of one request: an overloaded node admits all of its reads or none.
    #[must_use]
    pub fn with_shared_admission_rank(mut self) -> Self {
        self.client.admission_rank = Some(draw_admission_rank());
        self
    }

    /// Takes the pinned collection and the admission rank from `scope`, unless the session has them.
    #[must_use]
    pub fn with_request_scope(mut self, scope: &RequestScope) -> Self {
        scope.apply_to(&mut self.client, &self.target.collection);
        self
    }

    /// The reads of items by all sessions with `views` see one log position on each shard. One that
    /// cannot fails with `UNAVAILABLE`, and sets [`PinnedViews::is_lost`].
    #[must_use]
    pub fn with_pinned_views(mut self, views: Arc<PinnedViews>) -> Self {
        self.client.pinned_views = Some(views);
        self
    }

    /// Starts a session with its own token and a pinned collection. It shares the pinned collection
    /// of this session if both have the same name.
    pub fn open_related_session(&self, collection: &str) -> Self {
        let session = self.client.open_session(collection);
        match collection == self.target.collection {
            true => session,
            false => session.with_pinned_collection(),
        }
    }

    /// Checks the names of the collection and the tenant, as each operation does.
    pub fn validate_target(&self) -> Result<()> {
        self.target.validate()
    }

    /// Returns a copy whose operations, retries included, end after `timeout`.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        let mut session = self.clone();
        session.read_options.timeout = timeout;
        session.write_options.timeout = timeout;
        session
    }

    /// Returns a copy whose reads may miss other sessions' writes of the last `max_staleness`.
    #[must_use]
    pub fn with_max_staleness(&self, max_staleness: Duration) -> Self {
        let mut session = self.clone();
        session.max_staleness_ms = Some(max_staleness.as_millis().try_into().unwrap_or(u64::MAX));
        session
    }

    /// Returns a copy whose reads send no token. They still advance it.
    #[must_use]
    pub fn with_linearizable_reads(&self) -> Self {
        let mut session = self.clone();
        session.has_linearizable_reads = true;
        session
    }

    /// Returns a copy whose reads are linearizable while the token is not of `collection_uuid`.
    #[must_use]
    pub fn with_session_reads_of(&self, collection_uuid: &str) -> Self {
        let mut session = self.clone();
        session.session_read_uuid = Some(collection_uuid.into());
        session
    }

    /// Returns a copy whose reads are answered or refused by the replicas on `node_id`.
    #[must_use]
    pub fn with_read_node(&self, node_id: u64) -> Self {
        let mut session = self.clone();
        session.read_options.node_id = Some(node_id);
        session
    }

    /// Returns a copy whose writes are refused unless `node_id` is the leader of their shards.
    #[must_use]
    pub fn with_write_node(&self, node_id: u64) -> Self {
        let mut session = self.clone();
        session.write_options.node_id = Some(node_id);
        session
    }

    /// Returns the session's tenant, which is empty if it has none.
    pub fn get_tenant(&self) -> &str {
        &self.target.tenant
    }

    /// Returns whether the collection had the sparse field `name` when the client last used it.
    pub fn has_sparse_field(&self, name: &str) -> bool {
        let collection = self.client.find_cached_collection(&self.target.collection);
        collection.is_some_and(|collection| collection.spec.get_sparse_field_index(name).is_some())
    }

    /// Returns the UUID that the collection had when the client last used it.
    pub fn find_collection_uuid(&self) -> Option<String> {
        let collection = self
            .client
            .find_cached_collection(&self.target.collection)?;
        Some(collection.uuid.clone())
    }

    /// Returns the timeout of each read.
    pub fn get_read_timeout(&self) -> Duration {
        self.read_options.timeout.min(MAX_TIMEOUT)
    }

    /// Returns the token, which lets another process continue the session.
    pub fn get_token(&self) -> Option<SessionToken> {
        self.tokens.lock().build_token()
    }

    /// Returns the tokens that the next read sends.
    pub fn list_read_tokens(&self) -> Vec<SessionToken> {
        let tokens = self.tokens.lock();
        let tokens = tokens.get_read_tokens().unwrap_or_default();
        let has_foreign_token = (self.session_read_uuid.as_deref())
            .is_some_and(|uuid| tokens.iter().any(|token| token.collection_uuid != uuid));
        match self.has_linearizable_reads || has_foreign_token {
            true => Vec::new(),
            false => tokens.to_vec(),
        }
    }

    /// Makes the next read linearizable, also where the token continues the session. No log
    /// position covers the deletion of a collection, so a session that deletes one must call this.
    pub fn invalidate_token(&self) {
        self.merge_token(&SessionToken::for_linearizable_reads());
    }

    /// Makes later reads see everything that `token` covers.
    pub fn merge_token(&self, token: &SessionToken) {
        self.tokens.lock().merge_token(token);
    }

    /// Like [`Self::merge_token`], for a token that says nothing about which collection the session's
    /// name stands for.
    pub fn merge_other_token(&self, token: &SessionToken) {
        match token.positions.is_empty() {
            true => self.invalidate_token(),
            false => self.tokens.lock().retain_token(token),
        }
    }

    /// Inserts or replaces whole items.
    pub async fn upsert(&self, items: Vec<Item>) -> Result<WriteResponse> {
        self.write(WriteOperation::Upsert(Upsert { items }), None)
            .await
    }

    /// Deletes items in all generations.
    pub async fn delete(&self, ids: Vec<ItemId>) -> Result<WriteResponse> {
        self.write(WriteOperation::Delete(IdList { ids }), None)
            .await
    }

    /// Deletes the items that match `filter`.
    pub async fn delete_by_filter(&self, filter: Filter) -> Result<WriteResponse> {
        self.write(WriteOperation::DeleteByFilter(filter), None)
            .await
    }

    /// Attaches each vector if its item is still live at the given version, or still has its
    /// [embedded fields](BackfillVector::with_embedded_fields).
    pub async fn backfill(&self, vectors: Vec<BackfillVector>) -> Result<WriteResponse> {
        self.write(WriteOperation::Backfill(Backfill { vectors }), None)
            .await
    }

    /// Inserts or replaces the items that the condition and the mode select.
    pub async fn upsert_conditionally(&self, upsert: ConditionalUpsert) -> Result<WriteResponse> {
        self.write(WriteOperation::ConditionalUpsert(upsert), None)
            .await
    }

    /// Attaches vectors to the live items that match the condition.
    pub async fn update_vectors(&self, update: UpdateVectors) -> Result<WriteResponse> {
        self.write(WriteOperation::UpdateVectors(update), None)
            .await
    }

    /// Changes the payloads of the live items in `selection`.
    pub async fn edit_payload(
        &self,
        selection: payload_edit::Selection,
        change: payload_edit::Change,
    ) -> Result<WriteResponse> {
        let edit = PayloadEdit {
            selection: Some(selection),
            change: Some(change),
            requires_existing_ids: false,
            is_dry_run: false,
        };
        self.write(WriteOperation::EditPayload(edit), None).await
    }

    /// Keeps the payload values at `key` indexed, for all tenants. The session must have no tenant.
    pub async fn create_payload_index(
        &self,
        key: impl Into<String>,
        field_type: PayloadFieldType,
    ) -> Result<WriteResponse> {
        let spec = PayloadIndexSpec {
            key: key.into(),
            field_type: field_type.into(),
        };
        self.change_payload_index(payload_index_change::Kind::Create(spec))
            .await
    }

    /// Reverses [`Self::create_payload_index`].
    pub async fn drop_payload_index(&self, key: impl Into<String>) -> Result<WriteResponse> {
        self.change_payload_index(payload_index_change::Kind::Drop(key.into()))
            .await
    }

    async fn change_payload_index(
        &self,
        kind: payload_index_change::Kind,
    ) -> Result<WriteResponse> {
        let change = PayloadIndexChange {
            kind: Some(kind),
            expects_strict_keys: false,
        };
        self.write(WriteOperation::ChangePayloadIndex(change), None)
            .await
    }

    /// Spreads the tenant over the least-loaded shards. It must precede the tenant's first write.
    pub async fn declare_tenant(&self, expected_item_count: u64) -> Result<TenantLayout> {
        let declaration = DeclareTenant {
            expected_item_count,
            ..DeclareTenant::default()
        };
        self.send_declaration(declaration).await
    }

    /// Like [`declare_tenant`](Self::declare_tenant), with a number of shards instead of a size.
    pub async fn declare_tenant_shards(&self, shard_count: u32) -> Result<TenantLayout> {
        self.send_declaration(DeclareTenant::with_shard_count(shard_count))
            .await
    }

    async fn send_declaration(&self, declaration: DeclareTenant) -> Result<TenantLayout> {
        let response = self
            .write(WriteOperation::DeclareTenant(declaration), None)
            .await?;
        response
            .layout
            .ok_or_else(|| Error::outcome_unknown("the response has no layout"))
    }

    /// Starts to move the tenant to `shard_indexes`. The `placements` of a description of all
    /// tenants show the progress.
    pub async fn move_tenant(&self, shard_indexes: Vec<u32>) -> Result<TenantMove> {
        let request = MoveTenant::from_operator(shard_indexes);
        let response = self
            .write(WriteOperation::MoveTenant(request), None)
            .await?;
        let tenant_move = response.tenant_move.map(|tenant_move| *tenant_move);
        tenant_move.ok_or_else(|| Error::outcome_unknown("the response has no move"))
    }

    /// Creates the tenant unless it exists. Only a collection with explicit tenants needs that.
    pub async fn create_tenant(&self) -> Result<WriteResponse> {
        self.write(WriteOperation::CreateTenant(CreateTenant::default()), None)
            .await
    }

    /// Sets whether a tenant must be created before any other request. The session must have no
    /// tenant.
    pub async fn set_tenant_policy(&self, is_explicit: bool) -> Result<WriteResponse> {
        let policy = TenantPolicy { is_explicit };
        self.write(WriteOperation::SetTenantPolicy(policy), None)
            .await
    }

    /// Deletes the tenant and its items.
    pub async fn delete_tenant(&self) -> Result<WriteResponse> {
        self.write(WriteOperation::DeleteTenant(DeleteTenant::default()), None)
            .await
    }

    /// Takes a step of a generation's life cycle. After `OUTCOME_UNKNOWN`, repeat the call to
    /// finish it on `unfinished_shard_indexes`.
    pub async fn change_generation(
        &self,
        change: generation_change::Kind,
    ) -> Result<WriteResponse> {
        self.write(
            WriteOperation::ChangeGeneration(GenerationChange {
                kind: Some(change),
                ..Default::default()
            }),
            None,
        )
        .await
    }

    /// Sends any write. Calls with the same `write_id` apply at most once, also from different
    /// processes.
    pub async fn write(
        &self,
        operation: WriteOperation,
        write_id: Option<WriteId>,
    ) -> Result<WriteResponse> {
        let request = WriteRequest {
            target: Some(self.target.clone()),
            write_id,
            operation: Some(operation),
            timeout_ms: None,
        };
        let write = self.client.write(request, self.write_options);
        let earlier_uuids = self.list_collection_uuids();
        self.observe_result(write.await, &earlier_uuids, |response| &response.token)
    }

    /// Finds the nearest items in the generation of the query's vector.
    pub async fn query(&self, query: Query) -> Result<QueryResult> {
        extract_query_result(self.read(ReadOperation::Query(query)).await?)
    }

    /// Returns the live items among `ids`, in that order.
    pub async fn get(&self, ids: Vec<ItemId>, projection: Projection) -> Result<Vec<Item>> {
        let get = Get {
            ids,
            projection: Some(projection),
            position: None,
        };
        Ok(extract_page(self.read(ReadOperation::Get(get)).await?)?.items)
    }

    /// Lists items in ascending id order.
    pub async fn scroll(&self, scroll: Scroll) -> Result<ItemPage> {
        extract_page(self.read(ReadOperation::Scroll(scroll)).await?)
    }

    /// Lists items in the order of a payload key.
    pub async fn scroll_in_order(&self, scroll: OrderedScroll) -> Result<Vec<OrderedItem>> {
        Ok(extract_ordered_items(self.read(ReadOperation::OrderedScroll(scroll)).await?)?.items)
    }

    /// Counts the items that have each value of a payload key.
    pub async fn count_values(&self, facet: Facet) -> Result<Vec<ValueCount>> {
        Ok(extract_value_counts(self.read(ReadOperation::Facet(facet)).await?)?.counts)
    }

    /// Counts the items that match `filter`.
    pub async fn count(&self, filter: Option<Filter>) -> Result<u64> {
        extract_count(self.read(ReadOperation::Count(Count { filter })).await?)
    }

    /// Reports generations and their coverage for the tenant, or for all tenants if none is set.
    pub async fn describe(&self, describe: Describe) -> Result<Description> {
        extract_description(self.read(ReadOperation::Describe(describe)).await?)
    }

    /// Lists the items that lack a vector of `generation`, with the payloads to embed and the
    /// versions to pass to [`Self::backfill`].
    pub async fn list_missing(
        &self,
        generation: &str,
        start_id: Option<ItemId>,
        limit: u32,
    ) -> Result<ItemPage> {
        self.scroll(Scroll {
            start_id,
            limit,
            filter: Some(!Filter::has_vector(generation)),
            projection: Some(Projection::new(true, false)),
            fills_page: false,
        })
        .await
    }

    async fn read(&self, operation: ReadOperation) -> Result<ReadResponse> {
        let earlier_uuids = self.list_collection_uuids();
        let request = ReadRequest {
            target: Some(self.target.clone()),
            tokens: self.list_read_tokens(),
            max_staleness_ms: self.max_staleness_ms,
            operation: Some(operation),
            ..ReadRequest::default()
        };
        let result = self.client.read(request, self.read_options).await;
        self.observe_result(result, &earlier_uuids, |response| &response.token)
    }

    fn list_collection_uuids(&self) -> Vec<String> {
        self.tokens.lock().list_current_uuids()
    }

    /// An error reveals state too, such as the absence of an item. A response also shows that its
    /// collection has no successor among `earlier_uuids`, which the session had before the request.
    fn observe_result<T>(
        &self,
        result: Result<T>,
        earlier_uuids: &[String],
        get_token: impl Fn(&T) -> &Option<SessionToken>,
    ) -> Result<T> {
        let token = match &result {
            Ok(response) => get_token(response).as_ref(),
            Err(error) => error.token.as_deref(),
        };
        match token {
            Some(token) if token.positions.is_empty() => self.invalidate_token(),
            Some(token) => {
                let mut tokens = self.tokens.lock();
                tokens.merge_token(token);
                tokens.confirm_collection(&token.collection_uuid, earlier_uuids);
            }
            None => {}
        }
        result
    }
}
