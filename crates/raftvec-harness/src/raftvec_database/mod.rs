//! [`Database`] over the raftvec client.

mod attempts;
mod creation;

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use parking_lot::Mutex;
use raftvec_api::read_request::Operation as ReadOperation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::write_request::Operation as WriteOperation;
use raftvec_api::{
    CollectionSpec, Count, Filter, GenerationSpec, Get, IdList, Item, ItemId, Metric, Node,
    Projection, Query, ReadRequest, ReplicaStatus, SessionToken, Target, Upsert, Vector,
    WriteRequest, item_id,
};
use raftvec_client::{Client, GrpcConfig, RequestOptions, Session};
use raftvec_synthetic::Neighbor;

pub(crate) use self::attempts::AttemptCounter;
pub use self::attempts::AttemptCounts;
use crate::{
    Answer, BUCKET_FIELD, Database, Dataset, LANGUAGE_FIELD, QueryRequest, ReplicaState, Row,
    RowFilter, WriteError, hash_payload,
};

const STRING_ID_PREFIX: &str = "help-center/passage-";

/// A session on a raftvec collection.
pub struct RaftvecDatabase {
    collection: Arc<Collection>,
    token: Arc<Mutex<SessionToken>>,
}

#[derive(Clone)]
struct Collection {
    spec: CollectionSpec,
    config: GrpcConfig,
    clients: Vec<Client>,
    attempts: Arc<AttemptCounter>,
    replica_nodes: Vec<Node>,
    has_string_ids: bool,
}

impl RaftvecDatabase {
    pub(crate) fn select_client(&self) -> &Client {
        let clients = &self.collection.clients;
        &clients[rand::random_range(..clients.len())]
    }

    pub(crate) fn copy_session(&self) -> Self {
        Self {
            collection: self.collection.clone(),
            token: Arc::new(self.get_token().into()),
        }
    }

    /// Returns this session on new connections.
    pub(crate) fn reconnect(&self) -> Result<Self> {
        let mut collection = Collection::clone(&self.collection);
        let addresses = self.list_nodes().iter().map(|node| &node.grpc_address);
        let client = (collection.attempts).create_client(addresses, &collection.config)?;
        collection.clients = vec![client];
        Ok(Self {
            collection: Arc::new(collection),
            token: self.token.clone(),
        })
    }

    /// Returns this session on the connections of `other`.
    pub(crate) fn use_connections(&self, other: &Self) -> Self {
        Self {
            collection: other.collection.clone(),
            token: self.token.clone(),
        }
    }

    pub(crate) fn get_attempt_counts(&self) -> AttemptCounts {
        self.collection.attempts.get_counts()
    }

    pub(crate) fn get_token(&self) -> SessionToken {
        self.token.lock().clone()
    }

    pub(crate) fn list_nodes(&self) -> &[Node] {
        &self.collection.replica_nodes
    }

    pub(crate) fn get_spec(&self) -> &CollectionSpec {
        &self.collection.spec
    }

    /// Fetches the collection's current placement.
    pub(crate) async fn fetch_collection(&self) -> Result<raftvec_api::Collection> {
        let (topology, name) = (
            self.select_client().refresh_topology().await?,
            &self.collection.spec.name,
        );
        let mut collections = topology.collections.iter();
        let collection =
            collections.find(|collection| collection.spec.iter().any(|spec| spec.name == *name));
        collection
            .cloned()
            .with_context(|| format!("collection {name:?} does not exist"))
    }

    pub(crate) fn open_session(&self, tenant: Option<u32>) -> Session {
        let session = self
            .select_client()
            .open_session(&self.collection.spec.name);
        session.with_tenant(
            tenant
                .map(|tenant| self.build_target(tenant).tenant)
                .unwrap_or_default(),
        )
    }

    pub(crate) fn get_generation_name(&self, generation_index: usize) -> &str {
        &self.collection.spec.generations[generation_index].name
    }

    pub(crate) fn encode_id(&self, id: u64) -> ItemId {
        if self.collection.has_string_ids {
            format!("{STRING_ID_PREFIX}{id}").into()
        } else {
            id.into()
        }
    }

    pub(crate) fn build_target(&self, tenant: u32) -> Target {
        let spec = &self.collection.spec;
        Target {
            collection: spec.name.clone(),
            tenant: if spec.multi_tenant {
                format!("tenant-{tenant}")
            } else {
                String::new()
            },
            route: None,
        }
    }

    pub(crate) fn merge_token(&self, token: Option<SessionToken>) {
        self.token.lock().merge(&token.unwrap_or_default());
    }

    async fn send_write(&self, tenant: u32, operation: WriteOperation) -> Result<(), WriteError> {
        let request = WriteRequest {
            target: Some(self.build_target(tenant)),
            write_id: None,
            operation: Some(operation),
            timeout_ms: None,
        };
        let result = self
            .select_client()
            .write(request, RequestOptions::default())
            .await;
        let response = result.map_err(|error| WriteError {
            is_refusal: error.is_refusal(),
            message: error.to_string(),
        })?;
        self.merge_token(response.token);
        Ok(())
    }

    async fn send_read(
        &self,
        tenant: u32,
        uses_token: bool,
        replica_index: Option<usize>,
        operation: ReadOperation,
    ) -> Result<ReadResult> {
        let request = ReadRequest {
            target: Some(self.build_target(tenant)),
            tokens: Vec::from_iter(uses_token.then(|| self.get_token())),
            operation: Some(operation),
            ..ReadRequest::default()
        };
        let options = RequestOptions {
            node_id: replica_index.map(|index| self.collection.replica_nodes[index].id),
            ..RequestOptions::default()
        };
        let response = self.select_client().read(request, options).await?;
        self.merge_token(response.token);
        response.result.context("the response has no result")
    }

    pub(crate) async fn get_shard_state(
        &self,
        replica_index: usize,
        shard_index: u32,
    ) -> Result<ReplicaState> {
        let node = &self.collection.replica_nodes[replica_index];
        let status = self
            .select_client()
            .get_node_status(&node.grpc_address)
            .await?;
        let name = &self.collection.spec.name;
        let replica = status
            .replicas
            .iter()
            .find(|replica| replica.collection == *name && replica.shard_index == shard_index);
        let replica = replica.with_context(|| {
            format!(
                "node {} has no replica of {name}: {}",
                node.name, status.waiting_for
            )
        })?;
        Ok(ReplicaState {
            waiting_for: (!is_recovered(replica))
                .then(|| format!("{}: {}", replica.phase, replica.waiting_for)),
            is_leader: replica.is_leader,
            row_count: replica.item_count,
            unindexed_count: replica.unlinked_count,
            transferred_bytes: replica.transferred_bytes,
        })
    }

    fn convert_item(&self, item: &Item) -> Result<Row> {
        let generations = self.collection.spec.generations.iter();
        let vectors = generations.filter_map(|generation| item.find_vector(&generation.name));
        Ok(Row {
            id: decode_id(item.id.as_ref())?,
            payload: (!item.payload.is_empty())
                .then(|| serde_json::from_slice(&item.payload))
                .transpose()?,
            vectors: vectors.map(Vector::to_floats).collect(),
        })
    }
}

/// Returns whether a replica holds a durable, complete copy, serves and, if it is a voter, may vote.
pub fn is_recovered(replica: &ReplicaStatus) -> bool {
    replica.phase == "serving" && (replica.may_vote || replica.is_read_replica)
}

pub(crate) fn build_collection_spec(dataset: &Dataset) -> CollectionSpec {
    let generations = dataset.generations.iter().map(|generation| GenerationSpec {
        name: generation.name.clone(),
        dimension: generation.model.get_dimension() as u32,
        metric: Metric::Cosine.into(),
        ..Default::default()
    });
    CollectionSpec {
        name: format!("synthetic-{:016x}", rand::random::<u64>()),
        shard_count: 1,
        multi_tenant: dataset.corpus.get_tenant_count() > 1,
        generations: generations.collect(),
        ..CollectionSpec::default()
    }
}

pub(crate) fn decode_id(id: Option<&ItemId>) -> Result<u64> {
    let number = id.and_then(|id| match id.kind.as_ref()? {
        item_id::Kind::Number(number) => Some(*number),
        item_id::Kind::Text(text) => text.strip_prefix(STRING_ID_PREFIX)?.parse().ok(),
    });
    number.with_context(|| format!("id={id:?} was never written"))
}

fn encode_filter(filter: RowFilter) -> Filter {
    let buckets = u64::from(filter.first_bucket)..=u64::from(filter.last_bucket);
    let range = Filter::range(BUCKET_FIELD, buckets);
    match filter.language {
        Some(language) => Filter::and([range, Filter::match_any(LANGUAGE_FIELD, [language])]),
        None => range,
    }
}

#[async_trait]
impl Database for RaftvecDatabase {
    fn get_replica_count(&self) -> usize {
        self.collection.replica_nodes.len()
    }

    fn fork_session(&self) -> Box<dyn Database> {
        Box::new(self.copy_session())
    }

    fn reconnect_session(&self) -> Result<Option<Box<dyn Database>>> {
        Ok(Some(Box::new(self.reconnect()?)))
    }

    async fn upsert_rows(&self, tenant: u32, rows: Vec<Row>) -> Result<(), WriteError> {
        let convert_row = |row: Row| {
            let vectors = self.collection.spec.generations.iter().zip(&row.vectors);
            Item {
                id: Some(self.encode_id(row.id)),
                payload: row
                    .payload
                    .map(|payload| payload.to_json().into())
                    .unwrap_or_default(),
                vectors: vectors
                    .map(|(generation, values)| Vector::new(&generation.name, values))
                    .collect(),
                ..Item::default()
            }
        };
        let items = rows.into_iter().map(convert_row).collect();
        self.send_write(tenant, WriteOperation::Upsert(Upsert { items }))
            .await
    }

    async fn delete_rows(&self, tenant: u32, ids: &[u64]) -> Result<(), WriteError> {
        let ids = ids.iter().map(|&id| self.encode_id(id)).collect();
        self.send_write(tenant, WriteOperation::Delete(IdList { ids }))
            .await
    }

    async fn find_neighbors(&self, request: QueryRequest) -> Result<Answer> {
        let parameters = request.parameters;
        let generation = &self.collection.spec.generations[request.generation_index];
        let query = ReadOperation::Query(Query {
            vector: Some(Vector::new(&generation.name, &request.vector)),
            k: parameters.k as u32,
            filter: parameters.filter.map(encode_filter),
            projection: parameters
                .returns_payloads
                .then_some(Projection::new(true, false)),
            ..Query::default()
        });
        let response = self.send_read(
            request.tenant,
            request.uses_token,
            request.replica_index,
            query,
        );
        let ReadResult::Query(result) = response.await? else {
            bail!("the response to a query is not a query result");
        };
        let mut answer = Answer::default();
        answer.hits.reserve_exact(result.hits.len());
        if parameters.returns_payloads {
            answer.payload_hashes.reserve_exact(result.hits.len());
        }
        for hit in result.hits {
            let item = hit.item.unwrap_or_default();
            answer.hits.push(Neighbor {
                id: decode_id(item.id.as_ref())?,
                score: hit.score,
            });
            if !item.payload.is_empty() {
                answer.payload_hashes.push(hash_payload(&item.payload));
            }
        }
        Ok(answer)
    }

    async fn get_rows(&self, replica_index: usize, tenant: u32, ids: &[u64]) -> Result<Vec<Row>> {
        let get = ReadOperation::Get(Get {
            ids: ids.iter().map(|&id| self.encode_id(id)).collect(),
            projection: Some(Projection::new(true, true)),
            position: None,
        });
        match self
            .send_read(tenant, true, Some(replica_index), get)
            .await?
        {
            ReadResult::Page(page) => page
                .items
                .iter()
                .map(|item| self.convert_item(item))
                .collect(),
            _ => bail!("the response to a get is not a page"),
        }
    }

    async fn count_rows(&self, replica_index: usize, tenant: u32) -> Result<u64> {
        let count = ReadOperation::Count(Count::default());
        match self
            .send_read(tenant, true, Some(replica_index), count)
            .await?
        {
            ReadResult::Count(row_count) => Ok(row_count),
            _ => bail!("the response to a count is not a count"),
        }
    }

    async fn get_replica_state(&self, replica_index: usize) -> Result<ReplicaState> {
        self.get_shard_state(replica_index, 0).await
    }

    async fn save_snapshot(&self, replica_index: usize) -> Result<()> {
        let address = &self.collection.replica_nodes[replica_index].grpc_address;
        self.select_client().save_snapshots(address).await?;
        Ok(())
    }

    fn list_manual_snapshot_arguments(&self) -> Vec<String> {
        vec!["--recovery-budget-ms=86400000".to_owned()]
    }

    async fn delete_collection(&self) -> Result<()> {
        self.select_client()
            .delete_collection(&self.collection.spec.name)
            .await?;
        Ok(())
    }
}
