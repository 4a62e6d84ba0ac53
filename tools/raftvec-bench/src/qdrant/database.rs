//! [`Database`] over Qdrant's gRPC interface.
//!
//! Qdrant's client has one address. This adapter acts as an ideal load balancer in front of it: it
//! avoids a node from the first connection error until the node's replica is seen to be active.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use qdrant_client::qdrant::point_id::PointIdOptions;
use qdrant_client::qdrant::points_client::PointsClient;
use qdrant_client::qdrant::{
    Condition, CountPoints, DeletePoints, Filter, GetPoints, PointId, PointStruct,
    PointsOperationResponse, QuantizationSearchParams, SearchParams, SearchPoints, UpdateStatus,
    UpsertPoints, vector_output,
};
use raftvec_harness::{
    Answer, Database, Dataset, LocalNode, QueryRequest, ReplicaState, Row, RowFilter, WriteError,
    hash_payload,
};
use raftvec_synthetic::Neighbor;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Response, Status};

use super::admin::{Admin, BOOTSTRAP_NODE};
use super::payload::{decode_payload, encode_filter, encode_payload};
use super::{COLLECTION_NAME, TENANT_FIELD};

const CONNECTIONS_PER_NODE: usize = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_mins(1);
/// State requests lock Qdrant's segments, so they are spaced further apart than raftvec's.
const STATE_REQUEST_DELAY: Duration = Duration::from_millis(20);
/// Qdrant's ids are unique in a collection, so the bits above these hold the tenant.
const ROW_ID_BITS: u32 = 40;
const SINGLE_TENANT_EF: u64 = 84;
const MULTI_TENANT_EF: u64 = 40;

/// Qdrant has no sessions, so all clones are equivalent.
#[derive(Clone)]
pub struct QdrantDatabase {
    admin: Arc<Admin>,
    peers: Arc<[Peer]>,
    request_count: Arc<AtomicUsize>,
    is_multi_tenant: bool,
    search_ef: u64,
}

struct Peer {
    clients: [PointsClient<Channel>; CONNECTIONS_PER_NODE],
    is_available: AtomicBool,
    /// The node was removed from the cluster, and will join without a replica.
    is_removed: AtomicBool,
}

impl Peer {
    fn new(node: &LocalNode) -> Result<Self> {
        let endpoint = Endpoint::from_shared(format!("http://{}", node.grpc_address))?
            .timeout(REQUEST_TIMEOUT);
        let create_client =
            |_| PointsClient::new(endpoint.connect_lazy()).max_decoding_message_size(usize::MAX);
        Ok(Self {
            clients: std::array::from_fn(create_client),
            is_available: AtomicBool::new(true),
            is_removed: AtomicBool::new(false),
        })
    }
}

impl QdrantDatabase {
    pub(super) fn new(
        admin: Admin,
        nodes: &[LocalNode],
        dataset: &Dataset,
        search_ef: Option<u64>,
    ) -> Result<Self> {
        let is_multi_tenant = dataset.corpus.get_tenant_count() > 1;
        let default_ef = if is_multi_tenant {
            MULTI_TENANT_EF
        } else {
            SINGLE_TENANT_EF
        };
        Ok(Self {
            admin: Arc::new(admin),
            peers: nodes.iter().map(Peer::new).collect::<Result<_>>()?,
            request_count: Arc::default(),
            is_multi_tenant,
            search_ef: search_ef.unwrap_or(default_ef),
        })
    }

    /// Sends a request to `node_index`, or else to the available nodes in turn.
    async fn send_request<T, F>(
        &self,
        node_index: Option<usize>,
        call: impl Fn(PointsClient<Channel>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let request_number = self.request_count.fetch_add(1, Ordering::Relaxed);
        let allowed = node_index.map_or(&self.peers[..], |index| &self.peers[index..=index]);
        loop {
            let available: Vec<_> = allowed
                .iter()
                .filter(|peer| peer.is_available.load(Ordering::Relaxed))
                .collect();
            let index = request_number
                .checked_rem(available.len())
                .context("the replica is not active")?;
            let client_index = request_number / available.len() % CONNECTIONS_PER_NODE;
            match call(available[index].clients[client_index].clone()).await {
                // A status that the server sent has no source.
                Err(status)
                    if status.code() == Code::Unavailable
                        && std::error::Error::source(&status).is_some() =>
                {
                    available[index]
                        .is_available
                        .store(false, Ordering::Relaxed);
                }
                result => return Ok(result?.into_inner()),
            }
        }
    }

    fn build_filter(&self, tenant: u32, filter: Option<RowFilter>) -> Option<Filter> {
        let match_tenant = || Condition::matches(TENANT_FIELD, tenant.to_string());
        let mut conditions = Vec::from_iter(self.is_multi_tenant.then(match_tenant));
        conditions.extend(filter.into_iter().flat_map(encode_filter));
        (!conditions.is_empty()).then(|| Filter::must(conditions))
    }
}

fn encode_id(tenant: u32, id: u64) -> PointId {
    (u64::from(tenant) << ROW_ID_BITS | id).into()
}

fn encode_ids(tenant: u32, ids: &[u64]) -> Vec<PointId> {
    ids.iter().map(|&id| encode_id(tenant, id)).collect()
}

fn decode_id(id: Option<PointId>) -> Result<u64> {
    match id.and_then(|id| id.point_id_options) {
        Some(PointIdOptions::Num(number)) => Ok(number % (1 << ROW_ID_BITS)),
        other => bail!("id={other:?} is not a number"),
    }
}

/// A failed write may have applied on some replicas, so no error is a refusal.
fn convert_write_result(result: Result<PointsOperationResponse>) -> Result<(), WriteError> {
    let completion = result.and_then(|response| {
        // Qdrant also answers OK when it gives up waiting for the write to apply.
        let status = response.result.unwrap_or_default().status();
        ensure!(
            status == UpdateStatus::Completed,
            "the write has status={status:?}"
        );
        Ok(())
    });
    completion.map_err(|error| WriteError {
        is_refusal: false,
        message: error.to_string(),
    })
}

#[async_trait]
impl Database for QdrantDatabase {
    fn get_replica_count(&self) -> usize {
        self.peers.len()
    }

    fn fork_session(&self) -> Box<dyn Database> {
        Box::new(self.clone())
    }

    async fn upsert_rows(&self, tenant: u32, rows: Vec<Row>) -> Result<(), WriteError> {
        let convert_row = |row: Row| {
            let field = self
                .is_multi_tenant
                .then(|| (TENANT_FIELD.to_owned(), tenant.to_string().into()));
            PointStruct {
                id: Some(encode_id(tenant, row.id)),
                payload: field
                    .into_iter()
                    .chain(row.payload.into_iter().flat_map(encode_payload))
                    .collect(),
                vectors: row.vectors.into_iter().next().map(Into::into),
            }
        };
        let request = &UpsertPoints {
            collection_name: COLLECTION_NAME.to_owned(),
            wait: Some(true),
            points: rows.into_iter().map(convert_row).collect(),
            ..UpsertPoints::default()
        };
        let response = self.send_request(None, |mut client| async move {
            client.upsert(request.clone()).await
        });
        convert_write_result(response.await)
    }

    async fn delete_rows(&self, tenant: u32, ids: &[u64]) -> Result<(), WriteError> {
        let request = &DeletePoints {
            collection_name: COLLECTION_NAME.to_owned(),
            wait: Some(true),
            points: Some(encode_ids(tenant, ids).into()),
            ..DeletePoints::default()
        };
        let response = self.send_request(None, |mut client| async move {
            client.delete(request.clone()).await
        });
        convert_write_result(response.await)
    }

    #[expect(deprecated, reason = "Qdrant 1.18 serves Search faster than Query")]
    async fn find_neighbors(&self, query: QueryRequest) -> Result<Answer> {
        let request = &SearchPoints {
            collection_name: COLLECTION_NAME.to_owned(),
            vector: query.vector,
            filter: self.build_filter(query.tenant, query.parameters.filter),
            limit: query.parameters.k as u64,
            with_payload: Some(query.parameters.returns_payloads.into()),
            params: Some(SearchParams {
                hnsw_ef: Some(self.search_ef),
                quantization: Some(QuantizationSearchParams {
                    ignore: None,
                    rescore: Some(true),
                    oversampling: Some(2.0),
                }),
                ..SearchParams::default()
            }),
            ..SearchPoints::default()
        };
        let response = self.send_request(query.replica_index, |mut client| async move {
            client.search(request.clone()).await
        });
        let mut answer = Answer::default();
        for point in response.await?.result {
            answer.hits.push(Neighbor {
                id: decode_id(point.id)?,
                score: point.score,
            });
            let payload = decode_payload(&point.payload);
            answer
                .payload_hashes
                .extend(payload.map(|payload| hash_payload(&payload.to_json())));
        }
        Ok(answer)
    }

    async fn get_rows(&self, replica_index: usize, tenant: u32, ids: &[u64]) -> Result<Vec<Row>> {
        let request = &GetPoints {
            collection_name: COLLECTION_NAME.to_owned(),
            ids: encode_ids(tenant, ids),
            with_payload: Some(true.into()),
            with_vectors: Some(true.into()),
            ..GetPoints::default()
        };
        let response = self.send_request(Some(replica_index), |mut client| async move {
            client.get(request.clone()).await
        });
        let rows = response.await?.result.into_iter().map(|point| {
            let id = decode_id(point.id)?;
            match point.vectors.and_then(|vectors| vectors.get_vector()) {
                Some(vector_output::Vector::Dense(vector)) => Ok(Row {
                    id,
                    vectors: vec![vector.data],
                    payload: decode_payload(&point.payload),
                }),
                _ => bail!("id={id} has no dense vector"),
            }
        });
        rows.collect()
    }

    async fn count_rows(&self, replica_index: usize, tenant: u32) -> Result<u64> {
        let request = &CountPoints {
            collection_name: COLLECTION_NAME.to_owned(),
            filter: self.build_filter(tenant, None),
            exact: Some(true),
            ..CountPoints::default()
        };
        let response = self.send_request(Some(replica_index), |mut client| async move {
            client.count(request.clone()).await
        });
        let result = response.await?.result;
        Ok(result.context("the response has no count")?.count)
    }

    async fn get_replica_state(&self, replica_index: usize) -> Result<ReplicaState> {
        tokio::time::sleep(STATE_REQUEST_DELAY).await;
        let waiting_for = self.admin.get_inactive_state(replica_index).await?;
        let is_active = waiting_for.is_none();
        self.peers[replica_index]
            .is_available
            .store(is_active, Ordering::Relaxed);
        let is_optimizing = is_active && self.admin.is_optimizing(replica_index).await?;
        // Qdrant only estimates its row counts, and does not count transferred bytes.
        Ok(ReplicaState {
            waiting_for,
            is_leader: replica_index == BOOTSTRAP_NODE,
            unindexed_count: is_optimizing.into(),
            ..ReplicaState::default()
        })
    }

    async fn report_disk_loss(&self, replica_index: usize) -> Result<()> {
        self.peers[replica_index]
            .is_removed
            .store(true, Ordering::Relaxed);
        self.admin.remove_peer(replica_index).await
    }

    async fn request_recovery(&self, replica_index: usize) -> Result<()> {
        let peer = &self.peers[replica_index];
        peer.is_available.store(false, Ordering::Relaxed);
        if peer.is_removed.swap(false, Ordering::Relaxed) {
            self.admin.replicate_shard(replica_index).await?;
        }
        Ok(())
    }

    async fn save_snapshot(&self, replica_index: usize) -> Result<()> {
        let name = self.admin.create_snapshot(replica_index).await?;
        self.admin.delete_snapshot(replica_index, &name).await
    }

    async fn delete_collection(&self) -> Result<()> {
        self.admin.delete_collection().await
    }
}
