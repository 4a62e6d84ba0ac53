//! The only writer of one tenant, which compares every answer with its own record.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use raftvec_api::{Filter, Item, Projection, Scroll, Vector};
use raftvec_client::Session;
use rand::prelude::*;
use reqwest::Method;
use serde_json::{Value, json};

use crate::COLLECTION;

const ID_COUNT: u64 = 40;
const GROUP_COUNT: u64 = 8;

pub struct CheckedClient {
    session: Session,
    tenant: String,
    http: reqwest::Client,
    random: StdRng,
    /// The payload of each live item.
    expected: BTreeMap<u64, Value>,
    pub write_count: u64,
}

impl CheckedClient {
    pub fn new(session: &Session, tenant: String, seed: u64) -> Result<Self> {
        Ok(Self {
            session: session.with_tenant(&tenant),
            tenant,
            http: reqwest::Client::builder().no_proxy().build()?,
            random: StdRng::seed_from_u64(seed),
            expected: BTreeMap::new(),
            write_count: 0,
        })
    }

    /// Sends a write through the Rust client or through the node at `url`, and reads through both.
    pub async fn write_and_check(&mut self, url: &str) -> Result<()> {
        self.write_count += 1;
        let (revision, id) = (self.write_count, self.random.random_range(0..ID_COUNT));
        let group = self.random.random_range(0..GROUP_COUNT);
        let payload = json!({"group": group, "revision": revision});
        let vector = [id as f32; crate::writer::DIMENSION];
        match self.random.random_range(0..10) {
            0..3 => {
                let item = Item {
                    id: Some(id.into()),
                    vectors: vec![Vector::new("v1", &vector)],
                    payload: payload.to_string().into(),
                    version: 0,
                    sparse_vectors: Vec::new(),
                };
                self.session.upsert(vec![item]).await?;
                self.expected.insert(id, payload);
            }
            3..6 => {
                let point = json!({"id": id, "vector": {"v1": vector}, "payload": payload});
                self.send_request(Method::PUT, url, "", json!({"points": [point]}))
                    .await?;
                self.expected.insert(id, payload);
            }
            6 => {
                self.send_request(Method::POST, url, "/delete", json!({"points": [id]}))
                    .await?;
                self.expected.remove(&id);
            }
            7 => {
                self.session
                    .delete_by_filter(Filter::range("group", group..=group))
                    .await?;
                self.expected.retain(|_, payload| payload["group"] != group);
            }
            _ => {
                let filter = json!({"must": [{"key": "group", "match": {"value": group}}]});
                let edit = json!({"filter": filter, "payload": {"revision": revision}});
                self.send_request(Method::POST, url, "/payload", edit)
                    .await?;
                let payloads = self.expected.values_mut();
                for payload in payloads.filter(|payload| payload["group"] == group) {
                    payload["revision"] = revision.into();
                }
            }
        }
        self.check_query(url).await
    }

    async fn check_query(&self, url: &str) -> Result<()> {
        let origin = [0.0; crate::writer::DIMENSION];
        let query =
            json!({"query": origin, "using": "v1", "limit": ID_COUNT, "with_payload": true});
        let result = self
            .send_request(Method::POST, url, "/query", query)
            .await?;
        let points = result["points"].as_array().into_iter().flatten();
        self.check_items(points.map(|point| (point["id"].as_u64(), point["payload"].clone())))
    }

    /// Compares the replicas that `session` reads with the record. It must have no token.
    pub async fn check_contents(&self, session: &Session) -> Result<()> {
        let scroll = Scroll {
            limit: ID_COUNT as u32,
            projection: Some(Projection::new(true, false)),
            ..Scroll::default()
        };
        let items = session
            .with_tenant(&self.tenant)
            .scroll(scroll)
            .await?
            .items;
        self.check_items(items.into_iter().map(|item| {
            let payload = serde_json::from_slice(&item.payload).unwrap_or_default();
            (item.id.and_then(|id| id.as_number()), payload)
        }))
    }

    fn check_items(&self, items: impl Iterator<Item = (Option<u64>, Value)>) -> Result<()> {
        let items: Vec<_> = items.collect();
        let expected = self.expected.iter();
        let expected: Vec<_> = expected
            .map(|(&id, payload)| (Some(id), payload.clone()))
            .collect();
        ensure!(
            items == expected,
            "tenant {}: got {items:?}, expected {expected:?}",
            self.tenant
        );
        Ok(())
    }

    async fn send_request(
        &self,
        method: Method,
        url: &str,
        path: &str,
        mut body: Value,
    ) -> Result<Value> {
        body["shard_key"] = self.tenant.as_str().into();
        let url = format!("{url}/collections/{COLLECTION}/points{path}?timeout=60");
        let mut response: Value = self
            .http
            .request(method, &url)
            .json(&body)
            .send()
            .await?
            .json()
            .await?;
        ensure!(response["status"] == "ok", "{url}: {response}");
        Ok(response["result"].take())
    }
}
