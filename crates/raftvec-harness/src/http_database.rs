//! [`Database`] over the HTTP API of a local raftvec cluster.
//!
//! Queries and writes go to the nodes in turn, as they would through a load balancer. All other
//! calls use gRPC.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use raftvec_api::ItemId;
use raftvec_synthetic::Neighbor;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::http_client::build_http_client;
use crate::raftvec_database::decode_id;
use crate::{
    Answer, BUCKET_FIELD, Database, LANGUAGE_FIELD, Payload, QueryRequest, RaftvecDatabase,
    ReplicaState, Row, RowFilter, WriteError, hash_payload,
};

const SESSION_HEADER: &str = "x-raftvec-session";

/// A session on a raftvec collection.
pub struct HttpDatabase {
    grpc: Arc<RaftvecDatabase>,
    /// A pooled connection fails its request when the runtime that opened it ends.
    client: reqwest::Client,
    request_count: AtomicUsize,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum PointId {
    Number(u64),
    Text(String),
}

#[derive(Serialize)]
struct Point<'a> {
    id: PointId,
    vector: BTreeMap<&'a str, &'a [f32]>,
    payload: Option<&'a Payload>,
}

#[derive(Serialize)]
struct QueryBody<'a> {
    query: &'a [f32],
    using: &'a str,
    limit: usize,
    filter: Option<Value>,
    with_payload: bool,
}

#[derive(Serialize, Deserialize)]
struct Points<T> {
    points: Vec<T>,
}

#[derive(Deserialize)]
struct QueryResponse {
    result: Points<ScoredPoint>,
}

#[derive(Deserialize)]
struct ScoredPoint {
    id: PointId,
    score: f32,
    payload: Option<Box<RawValue>>,
}

/// Where a request goes, and with which headers.
struct Route {
    method: Method,
    path: &'static str,
    tenant: u32,
    uses_token: bool,
    replica_index: Option<usize>,
}

impl HttpDatabase {
    /// Continues the session `grpc` over HTTP.
    pub fn new(grpc: RaftvecDatabase) -> Result<Self> {
        Ok(Self::with_client(grpc.into(), build_http_client()?))
    }

    fn with_client(grpc: Arc<RaftvecDatabase>, client: reqwest::Client) -> Self {
        Self {
            grpc,
            client,
            request_count: AtomicUsize::new(0),
        }
    }

    /// Returns the body of the response. A node that refuses the connection is skipped.
    async fn send_request(&self, route: Route, body: &impl Serialize) -> Result<Vec<u8>> {
        let first_index = self.request_count.fetch_add(1, Ordering::Relaxed);
        let replica_count = self.get_replica_count();
        let send = |index: usize| {
            let replica_index = route.replica_index.unwrap_or(index % replica_count);
            self.build_request(&route, replica_index).json(body).send()
        };
        let response = match send(first_index).await {
            Err(error) if error.is_connect() => send(first_index + 1).await?,
            result => result?,
        };
        let status = response.status();
        ensure!(status.is_success(), "{status}: {}", response.text().await?);
        let token = response.headers().get(SESSION_HEADER);
        let token = token.context("the response has no token")?.to_str()?;
        self.grpc.merge_token(Some(token.parse()?));
        Ok(response.bytes().await?.into())
    }

    fn build_request(&self, route: &Route, replica_index: usize) -> reqwest::RequestBuilder {
        let target = self.grpc.build_target(route.tenant);
        let address = &self.grpc.list_nodes()[replica_index].http_address;
        let url = format!(
            "http://{address}/collections/{}/{}",
            target.collection, route.path
        );
        let mut request = self.client.request(route.method.clone(), url);
        if !target.tenant.is_empty() {
            request = request.header("x-raftvec-tenant", target.tenant);
        }
        if route.uses_token {
            request = request.header(SESSION_HEADER, self.grpc.get_token().to_string());
        }
        if route.replica_index.is_some() {
            request = request.header("x-raftvec-routing", "local");
        }
        request
    }

    async fn send_write(
        &self,
        method: Method,
        path: &'static str,
        tenant: u32,
        points: Vec<impl Serialize>,
    ) -> Result<(), WriteError> {
        let route = Route {
            method,
            path,
            tenant,
            uses_token: false,
            replica_index: None,
        };
        let result = self.send_request(route, &Points { points }).await;
        result.map(drop).map_err(|error| WriteError {
            is_refusal: false,
            message: format!("{error:#}"),
        })
    }

    fn encode_id(&self, id: u64) -> PointId {
        let id = self.grpc.encode_id(id);
        match id.kind {
            Some(raftvec_api::item_id::Kind::Text(text)) => PointId::Text(text),
            _ => PointId::Number(id.as_number().unwrap_or_default()),
        }
    }
}

fn encode_filter(filter: RowFilter) -> Value {
    let range = json!({"gte": filter.first_bucket, "lte": filter.last_bucket});
    let mut conditions = vec![json!({"key": BUCKET_FIELD, "range": range})];
    let match_language = |value| json!({"key": LANGUAGE_FIELD, "match": {"value": value}});
    conditions.extend(filter.language.map(match_language));
    json!({"must": conditions})
}

#[async_trait]
impl Database for HttpDatabase {
    fn get_replica_count(&self) -> usize {
        self.grpc.get_replica_count()
    }

    fn fork_session(&self) -> Box<dyn Database> {
        let session = self.grpc.copy_session().into();
        Box::new(Self::with_client(session, self.client.clone()))
    }

    fn reconnect_session(&self) -> Result<Option<Box<dyn Database>>> {
        let session = Self::with_client(self.grpc.clone(), build_http_client()?);
        Ok(Some(Box::new(session)))
    }

    async fn upsert_rows(&self, tenant: u32, rows: Vec<Row>) -> Result<(), WriteError> {
        let points = rows.iter().map(|row| Point {
            id: self.encode_id(row.id),
            vector: (row.vectors.iter().enumerate())
                .map(|(index, vector)| (self.grpc.get_generation_name(index), &vector[..]))
                .collect(),
            payload: row.payload.as_ref(),
        });
        self.send_write(Method::PUT, "points", tenant, points.collect())
            .await
    }

    async fn delete_rows(&self, tenant: u32, ids: &[u64]) -> Result<(), WriteError> {
        let ids = ids.iter().map(|&id| self.encode_id(id)).collect();
        self.send_write(Method::POST, "points/delete", tenant, ids)
            .await
    }

    async fn find_neighbors(&self, request: QueryRequest) -> Result<Answer> {
        let route = Route {
            method: Method::POST,
            path: "points/query",
            tenant: request.tenant,
            uses_token: request.uses_token,
            replica_index: request.replica_index,
        };
        let body = QueryBody {
            query: &request.vector,
            using: self.grpc.get_generation_name(request.generation_index),
            limit: request.parameters.k,
            filter: request.parameters.filter.map(encode_filter),
            with_payload: request.parameters.returns_payloads,
        };
        let response: QueryResponse =
            serde_json::from_slice(&self.send_request(route, &body).await?)?;
        let mut answer = Answer::default();
        for ScoredPoint { id, score, payload } in response.result.points {
            let id = decode_id(Some(&match id {
                PointId::Number(number) => ItemId::from(number),
                PointId::Text(text) => ItemId::from(text),
            }))?;
            answer.hits.push(Neighbor { id, score });
            answer
                .payload_hashes
                .extend(payload.map(|json| hash_payload(json.get().as_bytes())));
        }
        Ok(answer)
    }

    async fn get_rows(&self, replica_index: usize, tenant: u32, ids: &[u64]) -> Result<Vec<Row>> {
        self.grpc.get_rows(replica_index, tenant, ids).await
    }

    async fn count_rows(&self, replica_index: usize, tenant: u32) -> Result<u64> {
        self.grpc.count_rows(replica_index, tenant).await
    }

    async fn get_replica_state(&self, replica_index: usize) -> Result<ReplicaState> {
        self.grpc.get_replica_state(replica_index).await
    }

    async fn save_snapshot(&self, replica_index: usize) -> Result<()> {
        self.grpc.save_snapshot(replica_index).await
    }

    fn list_manual_snapshot_arguments(&self) -> Vec<String> {
        self.grpc.list_manual_snapshot_arguments()
    }

    async fn delete_collection(&self) -> Result<()> {
        self.grpc.delete_collection().await
    }
}
