//! The tenants and costs of `raftvec-bench peak` while a rack is down, on half as many nodes.

use std::time::Duration;

use raftvec_api::read_request::Operation;
use raftvec_api::sharding::get_home_shard;
use raftvec_api::{
    Collection, CollectionSpec, MAX_CLUSTER_VERSION, Node, Query, ReadRequest, SessionToken,
    ShardPlacement, Target, Topology, Vector,
};

/// A tenant is named by its rank, from 1. Its rows and queries are inversely proportional to that.
pub const TENANT_COUNT: u32 = 9_000;
pub const NODE_COUNT: usize = 6;
/// Of the largest tenants. Each is a collection of its own, whose queries read all its shards.
const SHARD_COUNTS: [u32; 4] = [5, 3, 2, 2];
const LARGE_TENANT_COUNT: u32 = SHARD_COUNTS.len() as u32;
const SHARED_COLLECTION: &str = "shared";
const SHARED_SHARD_COUNT: u32 = 24;
const FIXED_READ_COST: Duration = Duration::from_micros(120);
const LARGEST_TENANT_SCAN_COST: Duration = Duration::from_micros(1_400);

pub fn get_shard_count(tenant: u32) -> u32 {
    SHARD_COUNTS.get(tenant as usize - 1).copied().unwrap_or(1)
}

/// Returns the mean cost of one shard request.
pub fn estimate_read_cost(tenant: u32) -> Duration {
    FIXED_READ_COST + LARGEST_TENANT_SCAN_COST / (tenant * get_shard_count(tenant))
}

/// Returns the CPU seconds of `tenant` for each query of the largest one.
pub fn compute_tenant_load(tenant: u32) -> f64 {
    (estimate_read_cost(tenant) * get_shard_count(tenant)).as_secs_f64() / f64::from(tenant)
}

fn locate_tenant(tenant: u32) -> (String, Vec<u32>) {
    let name = tenant.to_string();
    match tenant <= LARGE_TENANT_COUNT {
        true => (name, Vec::from_iter(0..get_shard_count(tenant))),
        false => (
            SHARED_COLLECTION.into(),
            vec![get_home_shard(&name, SHARED_SHARD_COUNT)],
        ),
    }
}

/// Spreads the shards evenly. Half of the shared ones have lost a replica.
pub fn build_topology() -> Topology {
    let mut first_indexes = 0..;
    let mut place_shard = |replica_count: usize| {
        let first_index = first_indexes.next().unwrap();
        let indexes = [0, 3, 1].map(|offset| (first_index + offset) % NODE_COUNT);
        ShardPlacement {
            node_ids: Vec::from_iter(
                indexes[..replica_count]
                    .iter()
                    .map(|&index| index as u64 + 1),
            ),
            ..ShardPlacement::default()
        }
    };
    let large_collections = (1..)
        .zip(SHARD_COUNTS)
        .map(|(tenant, shard_count)| (format!("{tenant}"), vec![3; shard_count as usize]));
    let replica_counts = [2, 3].map(|count| vec![count; SHARED_SHARD_COUNT as usize / 2]);
    let collections =
        large_collections.chain([(SHARED_COLLECTION.into(), replica_counts.concat())]);
    let collections = collections.map(|(name, replica_counts)| Collection {
        uuid: name.clone(),
        spec: Some(CollectionSpec {
            shard_count: replica_counts.len() as u32,
            multi_tenant: name == SHARED_COLLECTION,
            name,
            ..CollectionSpec::default()
        }),
        shards: replica_counts.into_iter().map(&mut place_shard).collect(),
    });
    let nodes = (1..=NODE_COUNT as u64).map(|id| Node {
        id,
        grpc_address: format!("node-{id}"),
        ..Node::default()
    });
    Topology {
        cluster_id: "cluster".into(),
        version: 1,
        cluster_version: MAX_CLUSTER_VERSION,
        nodes: nodes.collect(),
        collections: collections.collect(),
        ..Topology::default()
    }
}

pub fn build_query(tenant: u32, has_token: bool) -> ReadRequest {
    let (collection, shard_indexes) = locate_tenant(tenant);
    let tokens = (shard_indexes.into_iter().filter(|_| has_token))
        .map(|shard_index| SessionToken::new(&collection, shard_index, 1));
    ReadRequest {
        tokens: tokens.collect(),
        target: Some(Target {
            tenant: match collection == SHARED_COLLECTION {
                true => tenant.to_string(),
                false => String::new(),
            },
            collection,
            route: None,
        }),
        operation: Some(Operation::Query(Query {
            vector: Some(Vector::new("", &[1.0])),
            k: 1,
            ..Query::default()
        })),
        ..ReadRequest::default()
    }
}
