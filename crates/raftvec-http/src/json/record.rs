//! Points in responses, and the selectors that choose their parts.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use raftvec_api::{
    Hit, Item, ItemPage, KeySelection, Number, Projection, StoredPayload, TermStatistics,
};
use raftvec_qdrant::Point;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::Value;

use super::PointId;
use super::bounded::Bounded;
use super::order::format_number;
use super::output::PackedVector;
use super::sparse::JsonStatistics;

/// A tenant as the request named it. It is absent in a collection without tenants.
pub type ShardKeyJson = Option<Arc<Value>>;
pub type WithPayload = Option<Bounded<PayloadSelector>>;
pub type WithVector = Option<Bounded<VectorSelector>>;

#[derive(Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "expected a boolean, a list of keys, {include} or {exclude}"
)]
pub enum PayloadSelector {
    All(bool),
    Keys(Vec<String>),
    Include { include: Vec<String> },
    Exclude { exclude: Vec<String> },
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a boolean or a list of vector names")]
pub enum VectorSelector {
    All(bool),
    Generations(Vec<String>),
}

/// The parts of each item that a request asks for.
pub struct Selection {
    projection: Arc<Projection>,
    has_vector_field: bool,
}

impl Selection {
    pub fn new(
        with_payload: WithPayload,
        with_vector: WithVector,
        has_payload_by_default: bool,
    ) -> Self {
        let select_keys = |keys, exclude| {
            (
                true,
                Some(KeySelection {
                    keys,
                    exclude,
                    has_strict_keys: true,
                    ..KeySelection::default()
                }),
            )
        };
        let (payload, payload_keys) = match with_payload.map(|selector| selector.0) {
            None => (has_payload_by_default, None),
            Some(PayloadSelector::All(is_returned)) => (is_returned, None),
            Some(PayloadSelector::Keys(keys) | PayloadSelector::Include { include: keys }) => {
                select_keys(keys, false)
            }
            Some(PayloadSelector::Exclude { exclude: keys }) => select_keys(keys, true),
        };
        let (has_vector_field, vectors, generations) = match with_vector.map(|selector| selector.0)
        {
            None | Some(VectorSelector::All(false)) => (false, false, Vec::new()),
            Some(VectorSelector::All(true)) => (true, true, Vec::new()),
            Some(VectorSelector::Generations(names)) => (true, !names.is_empty(), names),
        };
        Self {
            projection: Arc::new(Projection {
                payload,
                vectors,
                payload_keys,
                generations,
            }),
            has_vector_field,
        }
    }

    pub fn to_projection(&self) -> Projection {
        Projection::clone(&self.projection)
    }

    /// Selects the payload again, because grouping reads more than the request asks for.
    pub fn format_item(&self, item: Item, shard_key: &ShardKeyJson) -> Record {
        let projection = &self.projection;
        Record {
            id: item.id.map(PointId),
            version: item.version,
            score: None,
            order_value: None,
            statistics: None,
            shard_key: shard_key.clone(),
            payload: projection.payload.then(|| SelectedPayload {
                json: item.payload,
                projection: projection.clone(),
            }),
            vector: self.has_vector_field.then(|| {
                ItemVectors(Box::new(Item {
                    vectors: item.vectors,
                    sparse_vectors: item.sparse_vectors,
                    ..Item::default()
                }))
            }),
        }
    }

    pub fn format_hit(&self, hit: Hit, shard_key: &ShardKeyJson) -> Record {
        Record {
            score: Some(hit.score),
            ..self.format_item(hit.item.unwrap_or_default(), shard_key)
        }
    }

    pub fn format_page(&self, page: ItemPage, shard_key: &ShardKeyJson) -> RecordPage {
        RecordPage {
            points: page
                .items
                .into_iter()
                .map(|item| self.format_item(item, shard_key))
                .collect(),
            next_page_offset: page.next_id.map(PointId),
        }
    }
}

#[derive(Serialize)]
pub struct Record {
    id: Option<PointId>,
    version: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    score: Option<f32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    order_value: Option<serde_json::Number>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<SelectedPayload>,
    #[serde(skip_serializing_if = "Option::is_none")]
    vector: Option<ItemVectors>,
    #[serde(
        skip_serializing_if = "Option::is_none",
        serialize_with = "serialize_shard_key"
    )]
    shard_key: Option<Arc<Value>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    statistics: Option<Box<JsonStatistics>>,
}

impl Record {
    /// Adds what a cursor from this hit needs besides its score and id.
    pub fn set_statistics(&mut self, statistics: Vec<TermStatistics>) {
        self.statistics = Some(Box::new(JsonStatistics(statistics)));
    }

    pub fn with_order_value(mut self, value: Option<Number>) -> Self {
        self.order_value = value.and_then(format_number);
        self
    }

    pub fn select_payload(&self) -> Cow<'_, [u8]> {
        let payload = self.payload.as_ref();
        payload.map_or_else(Cow::default, |payload| {
            payload.projection.select_payload(&payload.json)
        })
    }

    /// `payload` is the result of [`Self::select_payload`].
    pub fn to_grpc_point<'a>(&'a self, payload: &'a [u8]) -> Point<'a> {
        Point {
            id: self.id.as_ref().map(|id| &id.0),
            version: self.version,
            score: self.score,
            order_value: self.order_value.as_ref(),
            payload,
            vectors: self.vector.as_ref().map(|vectors| &*vectors.0),
            shard_key: self.shard_key.as_deref(),
        }
    }
}

fn serialize_shard_key<S: Serializer>(
    key: &Option<Arc<Value>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    key.as_deref().serialize(serializer)
}

/// Returns about the number of bytes that `records` occupy.
pub fn measure_records(records: &[Record]) -> usize {
    let payloads = records.iter().flat_map(|record| &record.payload);
    let vectors = records.iter().flat_map(|record| &record.vector);
    size_of_val(records)
        + payloads.map(|payload| payload.json.len()).sum::<usize>()
        + vectors
            .map(|vectors| vectors.0.encoded_len())
            .sum::<usize>()
}

#[derive(Serialize)]
pub struct RecordPage {
    pub points: Vec<Record>,
    pub next_page_offset: Option<PointId>,
}

struct SelectedPayload {
    json: Bytes,
    projection: Arc<Projection>,
}

impl Serialize for SelectedPayload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        StoredPayload(&self.projection.select_payload(&self.json)).serialize(serializer)
    }
}

/// A bare list for the unnamed generation, and otherwise an object keyed by generation or field.
struct ItemVectors(Box<Item>);

impl Serialize for ItemVectors {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_vectors(PackedVector, serializer)
    }
}
