//! Qdrant's administrative calls, over REST because several have no gRPC form.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_harness::{BUCKET_FIELD, Dataset, LANGUAGE_FIELD, LocalNode, wait_until};
use reqwest::Method;
use serde_json::{Value, json};

use super::{COLLECTION_NAME, TENANT_FIELD};

const JOIN_TIMEOUT: Duration = Duration::from_mins(2);
const GRAPH_DEGREE: u32 = 16;
/// The index of the node that the others bootstrap from. Scenarios never stop it.
pub const BOOTSTRAP_NODE: usize = 0;

pub struct Admin {
    client: reqwest::Client,
    addresses: Vec<SocketAddr>,
}

/// Returns `hnsw_config` and `quantization_config`. With several tenants, each gets its own graph
/// and there is no global one.
pub fn build_index_settings(is_multi_tenant: bool) -> [Value; 2] {
    let global_degree = if is_multi_tenant { 0 } else { GRAPH_DEGREE };
    [
        json!({"m": global_degree, "payload_m": GRAPH_DEGREE, "ef_construct": 100}),
        json!({"scalar": {"type": "int8", "always_ram": true}}),
    ]
}

impl Admin {
    pub fn new(nodes: &[LocalNode]) -> Result<Self> {
        Ok(Self {
            client: reqwest::Client::builder().no_proxy().build()?,
            addresses: nodes.iter().map(|node| node.http_address).collect(),
        })
    }

    /// Returns the `result` field of the response.
    async fn send_request(
        &self,
        node_index: usize,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<Value> {
        let url = format!("http://{}{path}", self.addresses[node_index]);
        let mut request = self.client.request(method, &url);
        if let Some(body) = &body {
            request = request.json(body);
        }
        let response = request.send().await?;
        let status = response.status();
        ensure!(
            status.is_success(),
            "{url} answers {status}: {}",
            response.text().await?
        );
        Ok(response.json::<Value>().await?["result"].take())
    }

    /// Sends a request to `suffix` under the collection's path.
    async fn call_collection(
        &self,
        node_index: usize,
        method: Method,
        suffix: &str,
        body: Option<Value>,
    ) -> Result<Value> {
        let path = format!("/collections/{COLLECTION_NAME}{suffix}");
        self.send_request(node_index, method, &path, body).await
    }

    pub async fn create_collection(&self, dataset: &Dataset) -> Result<()> {
        let is_multi_tenant = dataset.corpus.get_tenant_count() > 1;
        let [hnsw_config, quantization_config] = build_index_settings(is_multi_tenant);
        let collection = json!({
            "vectors": {"size": dataset.generations[0].model.get_dimension(), "distance": "Cosine"},
            "shard_number": 1,
            "replication_factor": self.addresses.len(),
            "write_consistency_factor": self.addresses.len() / 2 + 1,
            "hnsw_config": hnsw_config,
            "quantization_config": quantization_config,
        });
        self.call_collection(BOOTSTRAP_NODE, Method::PUT, "", Some(collection))
            .await?;
        let mut fields = Vec::new();
        if is_multi_tenant {
            fields.push((TENANT_FIELD, json!({"type": "keyword", "is_tenant": true})));
        }
        if dataset.has_payloads {
            fields.extend([
                (BUCKET_FIELD, json!("integer")),
                (LANGUAGE_FIELD, json!("keyword")),
            ]);
        }
        for (name, schema) in fields {
            let index = json!({"field_name": name, "field_schema": schema});
            self.call_collection(BOOTSTRAP_NODE, Method::PUT, "/index?wait=true", Some(index))
                .await?;
        }
        Ok(())
    }

    pub async fn delete_collection(&self) -> Result<()> {
        self.call_collection(BOOTSTRAP_NODE, Method::DELETE, "", None)
            .await?;
        Ok(())
    }

    /// Returns the replica's state, unless it is `Active`. A restarted node reports its old state
    /// until it has caught up with consensus, so the first node has to agree.
    pub async fn get_inactive_state(&self, node_index: usize) -> Result<Option<String>> {
        let own_view = self
            .call_collection(node_index, Method::GET, "/cluster", None)
            .await?;
        let mut state = own_view["local_shards"][0]["state"].clone();
        if state == "Active" && node_index != BOOTSTRAP_NODE {
            let view = self
                .call_collection(BOOTSTRAP_NODE, Method::GET, "/cluster", None)
                .await?;
            let mut replicas = view["remote_shards"].as_array().into_iter().flatten();
            let replica = replicas.find(|replica| replica["peer_id"] == own_view["peer_id"]);
            state = replica.map_or(Value::Null, |replica| replica["state"].clone());
        }
        Ok((state != "Active").then(|| state.as_str().unwrap_or("absent").to_owned()))
    }

    pub async fn is_optimizing(&self, node_index: usize) -> Result<bool> {
        let collection = self
            .call_collection(node_index, Method::GET, "", None)
            .await?;
        ensure!(
            collection["status"] != "red",
            "optimizer_status={}",
            collection["optimizer_status"]
        );
        Ok(collection["status"] == "yellow")
    }

    pub async fn get_peer_id(&self, node_index: usize) -> Result<u64> {
        let cluster = self
            .send_request(node_index, Method::GET, "/cluster", None)
            .await?;
        cluster["peer_id"]
            .as_u64()
            .context("/cluster lacks the field peer_id")
    }

    /// Removes a stopped node, so that an empty one may join under the same address.
    pub async fn remove_peer(&self, node_index: usize) -> Result<()> {
        let cluster = self
            .send_request(BOOTSTRAP_NODE, Method::GET, "/cluster", None)
            .await?;
        let prefix = format!("http://{}:", self.addresses[node_index].ip());
        let mut peers = cluster["peers"].as_object().into_iter().flatten();
        let (peer_id, _) = peers
            .find(|(_, peer)| {
                peer["uri"]
                    .as_str()
                    .is_some_and(|uri| uri.starts_with(&prefix))
            })
            .with_context(|| format!("no peer's uri starts with {prefix}"))?;
        let path = format!("/cluster/peer/{peer_id}?force=true");
        self.send_request(BOOTSTRAP_NODE, Method::DELETE, &path, None)
            .await?;
        Ok(())
    }

    /// Starts a transfer to an empty node as soon as that has joined. The `snapshot` method is the
    /// one that copies the built index.
    pub async fn replicate_shard(&self, node_index: usize) -> Result<()> {
        let source_peer_id = self.get_peer_id(BOOTSTRAP_NODE).await?;
        wait_until(JOIN_TIMEOUT, || async {
            let view = self
                .call_collection(node_index, Method::GET, "/cluster", None)
                .await?;
            let transfer = json!({"replicate_shard": {
                "shard_id": 0,
                "from_peer_id": source_peer_id,
                "to_peer_id": view["peer_id"],
                "method": "snapshot",
            }});
            self.call_collection(BOOTSTRAP_NODE, Method::POST, "/cluster", Some(transfer))
                .await
        })
        .await?;
        Ok(())
    }

    /// Saves a snapshot of the node's replica, and returns its file name.
    pub async fn create_snapshot(&self, node_index: usize) -> Result<String> {
        let snapshot = self
            .call_collection(node_index, Method::POST, "/shards/0/snapshots", None)
            .await?;
        let name = snapshot["name"].as_str();
        Ok(name
            .context("the snapshot lacks the field name")?
            .to_owned())
    }

    pub async fn delete_snapshot(&self, node_index: usize, name: &str) -> Result<()> {
        let suffix = format!("/shards/0/snapshots/{name}");
        self.call_collection(node_index, Method::DELETE, &suffix, None)
            .await?;
        Ok(())
    }

    /// Replaces the node's replica, and no other, with the snapshot file `name`.
    pub async fn restore_snapshot(&self, node_index: usize, name: &str) -> Result<()> {
        let body = json!({"location": name, "priority": "no_sync"});
        self.call_collection(
            node_index,
            Method::PUT,
            "/shards/0/snapshots/recover",
            Some(body),
        )
        .await?;
        Ok(())
    }
}
