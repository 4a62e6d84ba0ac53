//! Sends HTTP requests to a local cluster.

use std::cell::Cell;
use std::time::Duration;

use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use reqwest::RequestBuilder;
use reqwest::header::HeaderMap;
use serde_json::{Value, json};

pub struct Api {
    pub cluster: LocalCluster,
    client: reqwest::Client,
    request_count: Cell<usize>,
}

impl Api {
    pub async fn start() -> Self {
        Self::start_with_mutation("").await
    }

    /// Enables the `raftvec_mutation::Mutation` called `name` on every node.
    pub async fn start_with_mutation(name: &str) -> Self {
        let options = ClusterOptions::new(env!("CARGO_BIN_EXE_raftvec"), 3);
        let mut cluster = LocalCluster::create(options).unwrap();
        for node in &mut cluster.nodes {
            node.environment = vec![(raftvec_mutation::ENVIRONMENT_VARIABLE.into(), name.into())];
        }
        cluster.start_nodes().unwrap();
        cluster.initialize().await.unwrap();
        Self {
            cluster,
            client: reqwest::Client::builder().no_proxy().build().unwrap(),
            request_count: Cell::new(0),
        }
    }

    /// Starts a cluster that has the collection `c`.
    pub async fn start_with_collection(configuration: Value) -> Self {
        let api = Self::start().await;
        assert_eq!(api.call("PUT /collections/c", configuration).await, true);
        api
    }

    /// Builds a request for a `route` such as `GET /collections`. Unless the route has URL
    /// parameters, it gets a timeout that suits a loaded machine.
    pub fn build_request(
        &self,
        node_index: usize,
        route: &str,
        body: impl ToString,
    ) -> RequestBuilder {
        let (method, path) = route.split_once(' ').unwrap();
        let parameters = if path.contains('?') {
            ""
        } else {
            "?timeout=60"
        };
        let url = format!(
            "http://{}{path}{parameters}",
            self.cluster.nodes[node_index].http_address
        );
        self.client
            .request(method.parse().unwrap(), url)
            .body(body.to_string())
    }

    /// Sends each request to the next node, since any node must take any request.
    pub async fn send(&self, route: &str, body: impl ToString) -> Reply {
        self.request_count.update(|count| count + 1);
        send_request(self.build_request(self.request_count.get() % 3, route, body)).await
    }

    /// Returns the result of a request that must succeed.
    pub async fn call(&self, route: &str, body: impl ToString) -> Value {
        self.send(route, body).await.get_result()
    }

    /// Moves `tenant` of the collection `c`, and waits until the move has finished.
    pub async fn move_tenant(&self, tenant: &str, shard_indexes: &[u32]) {
        let body = json!({"shard_key": tenant, "shard_indexes": shard_indexes});
        self.call("POST /raftvec/collections/c/move-tenant", body)
            .await;
        let check_move = || async {
            let layouts = self.call("GET /raftvec/collections/c/layouts", "").await;
            let mut tenants = layouts["tenants"].as_array().unwrap().iter();
            let layout = tenants.find(|layout| layout["name"] == tenant).unwrap();
            anyhow::ensure!(layout["move"]["state"] == "finished", "{layout}");
            Ok(())
        };
        wait_until(Duration::from_mins(2), check_move)
            .await
            .unwrap();
    }
}

pub async fn send_request(request: RequestBuilder) -> Reply {
    let response = request.send().await.unwrap();
    Reply {
        path: response.url().path().to_owned(),
        status: response.status().as_u16(),
        headers: response.headers().clone(),
        body: response.json().await.unwrap(),
    }
}

pub struct Reply {
    path: String,
    pub status: u16,
    headers: HeaderMap,
    pub body: Value,
}

impl Reply {
    pub fn get_result(&self) -> Value {
        assert_eq!(
            (self.status, &self.body["status"]),
            (200, &json!("ok")),
            "{}",
            self.path
        );
        self.body["result"].clone()
    }

    pub fn get_header(&self, name: &str) -> &str {
        str::from_utf8(self.headers[name].as_bytes()).unwrap()
    }

    #[track_caller]
    pub fn assert_error(&self, expected_status: u16, expected_fragments: &[&str]) {
        let message = self.body["status"]["error"].as_str().unwrap_or_default();
        assert!(
            self.status == expected_status
                && expected_fragments
                    .iter()
                    .all(|fragment| message.contains(fragment)),
            "{}: expected {expected_status} with {expected_fragments:?}, got {} {}",
            self.path,
            self.status,
            self.body
        );
    }
}

/// Three shards with one unnamed, two-dimensional generation.
pub fn build_configuration(distance: &str) -> Value {
    json!({"vectors": {"size": 2, "distance": distance}, "shard_number": 3})
}

/// Builds points whose distance from the origin is their id.
pub fn build_points(ids: impl Iterator<Item = u64>) -> Value {
    ids.map(|id| json!({"id": id, "vector": [id, 0], "payload": {"number": id, "meta": {"even": id % 2 == 0}}})).collect()
}

pub fn list_ids(points: &Value) -> Value {
    points
        .as_array()
        .unwrap()
        .iter()
        .map(|point| point["id"].clone())
        .collect()
}
