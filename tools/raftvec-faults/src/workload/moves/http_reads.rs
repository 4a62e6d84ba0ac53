//! Reads one tenant through each HTTP route without a token, and compares it with the expected items.

use std::collections::BTreeMap;
use std::time::Duration;

use raftvec_api::Item;
use serde_json::{Value, json};

/// A request reads this many tenants or searches at once, so only a later one follows a response.
const CONCURRENT_READ_COUNT: usize = 16;
const MAX_LIMIT: usize = 1_000;

/// An HTTP route that reads items, or one form of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is named after its route")]
pub enum HttpRead {
    GetPoint,
    Retrieve,
    Scroll,
    Count,
    Query,
    QueryWithoutVector,
    QueryById,
    QueryOfTwoTenants,
    QueryBatch,
    QueryGroups,
    Search,
    SearchBatch,
    Missing,
    Generations,
    Tenants,
    Layouts,
}

impl HttpRead {
    /// Every variant.
    pub const ALL: [Self; 16] = [
        Self::GetPoint,
        Self::Retrieve,
        Self::Scroll,
        Self::Count,
        Self::Query,
        Self::QueryWithoutVector,
        Self::QueryById,
        Self::QueryOfTwoTenants,
        Self::QueryBatch,
        Self::QueryGroups,
        Self::Search,
        Self::SearchBatch,
        Self::Missing,
        Self::Generations,
        Self::Tenants,
        Self::Layouts,
    ];
}

/// Reads a tenant whose ids are below 400. Each item has a vector of two dimensions in the generation
/// `required`, may have one in `optional`, and has one of 16 values in the payload field `bucket`.
pub struct HttpReader<'a> {
    /// Sends the requests.
    pub client: &'a reqwest::Client,
    /// The HTTP address of a node.
    pub address: &'a str,
    /// The collection's name.
    pub collection: &'a str,
    /// The tenant whose items are compared.
    pub tenant: &'a str,
    /// The tenant that a request for several reads first.
    pub other_tenant: &'a str,
    /// Limits one request.
    pub timeout: Duration,
}

impl HttpReader<'_> {
    /// Returns whether `read` was answered, or how its answer differs from `items`. A read by id uses `id`.
    pub async fn check_read(
        &self,
        read: HttpRead,
        id: u64,
        items: &BTreeMap<u64, Item>,
    ) -> Result<bool, String> {
        let Ok(response) = self.build_request(read, id).send().await else {
            return Ok(false);
        };
        let status = response.status();
        let Ok(body) = response.json::<Value>().await else {
            return Ok(false);
        };
        if status.is_server_error() || status == reqwest::StatusCode::TOO_MANY_REQUESTS {
            return Ok(false);
        }
        let actual = match status.is_success() {
            true => self.summarize_result(read, &body["result"]),
            false => json!(status.to_string()),
        };
        let expected = build_expected_summary(read, id, items);
        match actual == expected {
            true => Ok(true),
            false => Err(format!(
                "{read:?} with id={id} on {} answered {actual} ({}); expected {expected}",
                self.address, body["status"]
            )),
        }
    }

    fn build_request(&self, read: HttpRead, id: u64) -> reqwest::RequestBuilder {
        use HttpRead::*;
        let page =
            |tenant: &str| json!({"shard_key": tenant, "limit": MAX_LIMIT, "with_payload": true});
        let search = |tenant: &str, field: &str, value: Value| {
            let mut body = page(tenant);
            body["params"] = json!({"exact": true});
            body[field] = value;
            body
        };
        let query = |tenant: &str, target: Value| {
            let mut body = search(tenant, "query", target);
            body["using"] = json!("required");
            body
        };
        let vector_query = |tenant: &str| query(tenant, json!([0, 0]));
        let named_search = |tenant: &str| {
            search(
                tenant,
                "vector",
                json!({"name": "required", "vector": [0, 0]}),
            )
        };
        let batch = |build_search: &dyn Fn(&str) -> Value| {
            let mut other_search = build_search(self.other_tenant);
            other_search["limit"] = json!(1);
            let mut searches = vec![other_search; CONCURRENT_READ_COUNT];
            searches.push(build_search(self.tenant));
            json!({"searches": searches})
        };
        let tenant = self.tenant;
        let (path, body) = match read {
            GetPoint => (&*format!("points/{id}"), Value::Null),
            Retrieve => {
                let ids = Vec::from_iter(0..super::model::ID_COUNT);
                let body = json!({"shard_key": tenant, "ids": ids, "with_payload": true});
                ("points", body)
            }
            Scroll => ("points/scroll", page(tenant)),
            Count => ("points/count", json!({"shard_key": tenant})),
            Query => ("points/query", vector_query(tenant)),
            QueryWithoutVector => ("points/query", page(tenant)),
            QueryById => ("points/query", query(tenant, json!(id))),
            QueryOfTwoTenants => {
                let mut body = vector_query(tenant);
                body["shard_key"] = json!([self.other_tenant, tenant]);
                body["with_vector"] = json!(["required"]);
                ("points/query", body)
            }
            QueryBatch => ("points/query/batch", batch(&vector_query)),
            QueryGroups => {
                let mut body = query(tenant, json!(id));
                let group_count = super::model::BUCKET_COUNT;
                body["group_by"] = json!("bucket");
                body["limit"] = json!(group_count);
                body["group_size"] = json!(super::model::ID_COUNT / group_count);
                ("points/query/groups", body)
            }
            Search => ("points/search", named_search(tenant)),
            SearchBatch => ("points/search/batch", batch(&named_search)),
            Missing => (
                "generations/optional/missing",
                json!({"shard_key": tenant, "limit": MAX_LIMIT}),
            ),
            Generations => ("generations", Value::Null),
            Tenants => ("tenants", Value::Null),
            Layouts => ("layouts", Value::Null),
        };
        let prefix = if path.starts_with("points") {
            ""
        } else {
            "/raftvec"
        };
        // The staleness bound applies only to a read with a token, so it must change nothing.
        let url = format!(
            "http://{}{prefix}/collections/{}/{path}?max_staleness_ms=3600000",
            self.address, self.collection
        );
        let request = match read {
            GetPoint | Generations => self.client.get(url).header("x-raftvec-tenant", tenant),
            Tenants | Layouts => self.client.get(url),
            _ => self.client.post(url).json(&body),
        };
        request.timeout(self.timeout)
    }

    /// Returns the tenant's item count, or its returned ids and payloads in id order.
    fn summarize_result(&self, read: HttpRead, result: &Value) -> Value {
        use HttpRead::*;
        let mut points = match read {
            Count => return result["count"].clone(),
            Generations => return result["item_count"].clone(),
            Tenants | Layouts => {
                let mut rows = iter_elements(&result["tenants"]);
                let row = rows.find(|row| row["name"] == self.tenant);
                return row.map_or(json!(0), |row| row["item_count"].clone());
            }
            GetPoint => vec![result],
            Retrieve | Search => iter_elements(result).collect(),
            SearchBatch => iter_elements(&result[CONCURRENT_READ_COUNT]).collect(),
            QueryBatch => iter_elements(&result[CONCURRENT_READ_COUNT]["points"]).collect(),
            QueryGroups => iter_elements(&result["groups"])
                .flat_map(|group| iter_elements(&group["hits"]))
                .collect(),
            QueryOfTwoTenants => iter_elements(&result["points"])
                .filter(|point| point["shard_key"] == self.tenant)
                .collect(),
            Scroll | Query | QueryWithoutVector | QueryById | Missing => {
                iter_elements(&result["points"]).collect()
            }
        };
        points.sort_by_key(|point| point["id"].as_u64());
        Value::from_iter(
            points
                .iter()
                .map(|point| json!([point["id"], point["payload"]])),
        )
    }
}

fn iter_elements(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn build_expected_summary(read: HttpRead, id: u64, items: &BTreeMap<u64, Item>) -> Value {
    use HttpRead::*;
    match read {
        Count | Generations | Tenants | Layouts => return json!(items.len()),
        GetPoint | QueryById | QueryGroups if !items.contains_key(&id) => {
            return json!(reqwest::StatusCode::NOT_FOUND.to_string());
        }
        _ => {}
    }
    let returned = items.iter().filter(|&(&item_id, item)| match read {
        GetPoint => item_id == id,
        QueryById | QueryGroups => item_id != id,
        Missing => item.vectors.len() == 1,
        _ => true,
    });
    Value::from_iter(returned.map(|(id, item)| {
        let payload: Value = serde_json::from_slice(&item.payload).expect("a payload is JSON");
        json!([id, payload])
    }))
}
