//! Everything that clients can read from the collection.

use std::collections::BTreeMap;

use anyhow::Result;
use prost::Message;
use raftvec_api::{
    CollectionSpec, Describe, Filter, GenerationStatus, Item, Projection, Query, Scroll,
    TenantStatus,
};
use raftvec_client::Session;
use raftvec_harness::LocalCluster;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::open_session;

/// The format of `expected.json`.
#[derive(Serialize, Deserialize)]
pub struct Contents {
    pub cluster_id: String,
    pub collection_uuid: String,
    /// The protobuf encoding of the collection's specification.
    spec: Vec<u8>,
    /// Each shard's log position. It is a lower bound, because an election appends an entry.
    pub positions: BTreeMap<u32, u64>,
    /// 0 in the archive of release 0.1.0.
    #[serde(default)]
    pub cluster_version: u32,
    /// Each shard's digest after the release's own replay of the archive. Since release 0.2.0.
    pub digests: Option<Vec<u64>>,
    generations: Value,
    payload_indexes: BTreeMap<String, i32>,
    tenants: BTreeMap<String, TenantContents>,
}

#[derive(Serialize, Deserialize)]
struct TenantContents {
    summary: Value,
    items: Vec<Value>,
}

impl Contents {
    pub async fn read(cluster: &LocalCluster) -> Result<Self> {
        let topology = cluster.connect()?.refresh_topology().await?;
        let collection = topology.collections[0].clone();
        let session = open_session(cluster)?;
        let description = session.describe(Describe { list_tenants: true }).await?;
        let mut tenants = BTreeMap::new();
        for status in &description.tenants {
            let session = open_session(cluster)?.with_tenant(&status.name);
            tenants.insert(status.name.clone(), read_tenant(&session, status).await?);
        }
        let indexes = description.payload_indexes.into_iter();
        Ok(Self {
            cluster_id: topology.cluster_id.clone(),
            collection_uuid: collection.uuid,
            spec: collection.spec.unwrap().encode_to_vec(),
            positions: session.get_token().unwrap().positions.into_iter().collect(),
            cluster_version: topology.get_cluster_version(),
            digests: None,
            generations: format_generations(&description.generations),
            payload_indexes: indexes.map(|index| (index.key, index.field_type)).collect(),
            tenants,
        })
    }

    pub fn decode_spec(&self) -> CollectionSpec {
        CollectionSpec::decode(&*self.spec).unwrap()
    }

    pub fn assert_matches(&self, expected: &Self) {
        assert_eq!(self.cluster_id, expected.cluster_id);
        assert_eq!(self.collection_uuid, expected.collection_uuid);
        self.assert_same_data(expected);
    }

    /// Compares all but the ids of the cluster and the collection, which a restore changes.
    pub fn assert_same_data(&self, expected: &Self) {
        assert_eq!(self.decode_spec(), expected.decode_spec());
        assert_eq!(self.generations, expected.generations);
        assert_eq!(self.payload_indexes, expected.payload_indexes);
        for (shard_index, position) in &expected.positions {
            assert!(
                self.positions[shard_index] >= *position,
                "shard {shard_index}"
            );
        }
        assert_eq!(
            Vec::from_iter(self.tenants.keys()),
            Vec::from_iter(expected.tenants.keys())
        );
        for (name, tenant) in &self.tenants {
            let expected = &expected.tenants[name];
            assert_eq!(tenant.summary, expected.summary, "tenant {name}");
            for (item, expected_item) in tenant.items.iter().zip(&expected.items) {
                assert_eq!(item, expected_item, "tenant {name}");
            }
        }
    }
}

/// `session` must be new, so that its token names only the tenant's shards.
async fn read_tenant(session: &Session, status: &TenantStatus) -> Result<TenantContents> {
    let scroll = Scroll {
        limit: 100_000,
        projection: Some(Projection::new(true, true)),
        ..Scroll::default()
    };
    let items = session.scroll(scroll.clone()).await?.items;
    assert_eq!(items.len() as u64, status.item_count);
    let matches = session
        .scroll(Scroll {
            filter: Some(build_indexed_filter()),
            ..scroll
        })
        .await?;
    let positions: BTreeMap<_, _> = session.get_token().unwrap().positions.into_iter().collect();
    Ok(TenantContents {
        summary: json!({
            "item_count": status.item_count,
            "generations": format_generations(&status.generations),
            "shard_indexes": Vec::from_iter(positions.keys()),
            "filtered_ids": Vec::from_iter(matches.items.iter().map(format_id)),
        }),
        items: items.iter().map(format_item).collect(),
    })
}

/// Returns a filter on both indexed keys.
pub fn build_indexed_filter() -> Filter {
    Filter::and([
        Filter::match_any("language", ["de"]),
        Filter::range("group", 2_u64..=4),
    ])
}

pub async fn query_ids(session: &Session, query: Query) -> Result<Vec<Value>> {
    let hits = session.query(query).await?.hits;
    Ok(hits
        .iter()
        .flat_map(|hit| &hit.item)
        .map(format_id)
        .collect())
}

fn format_generations(generations: &[GenerationStatus]) -> Value {
    let format_status = |status: &GenerationStatus| {
        let spec = status.spec.as_ref().unwrap();
        json!([
            spec.name,
            spec.dimension,
            spec.metric,
            status.active,
            status.missing_count
        ])
    };
    generations.iter().map(format_status).collect()
}

fn format_id(item: &Item) -> Value {
    match item.id.clone().and_then(|id| id.kind).unwrap() {
        raftvec_api::item_id::Kind::Number(number) => number.into(),
        raftvec_api::item_id::Kind::Text(text) => text.into(),
    }
}

/// Vectors are compared by their bits.
fn format_item(item: &Item) -> Value {
    let vectors = item.vectors.iter().map(|vector| {
        (
            &vector.generation,
            Vec::from_iter(vector.iter_floats().map(f32::to_bits)),
        )
    });
    json!({
        "id": format_id(item),
        "version": item.version,
        "payload": String::from_utf8_lossy(&item.payload),
        "vectors": BTreeMap::from_iter(vectors),
    })
}
