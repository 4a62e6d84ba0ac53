//! The messages of responses.

use std::collections::HashMap;
use std::fmt;

use ::qdrant_client::qdrant::point_id::PointIdOptions;
use ::qdrant_client::qdrant::value::Kind;
use ::qdrant_client::qdrant::vectors_output::VectorsOptions;
use ::qdrant_client::qdrant::{self, *};
use prost::Message;
use raftvec_api::{Item, ItemId, item_id};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value as Json;

use crate::route::Route;

/// A point of a response.
pub struct Point<'a> {
    /// Its id.
    pub id: Option<&'a ItemId>,
    /// The version of its item.
    pub version: u64,
    /// With one, it is a `ScoredPoint`, and otherwise a `RetrievedPoint`.
    pub score: Option<f32>,
    /// Its value at the key of `order_by`.
    pub order_value: Option<&'a serde_json::Number>,
    /// A JSON object, or nothing.
    pub payload: &'a [u8],
    /// An item with its vectors, if they were requested.
    pub vectors: Option<&'a Item>,
    /// A string or an unsigned integer.
    pub shard_key: Option<&'a Json>,
}

impl Point<'_> {
    /// Appends the message to `output`.
    pub fn encode(self, output: &mut Vec<u8>) -> serde_json::Result<()> {
        let payload = match self.payload.trim_ascii() {
            [] => HashMap::new(),
            json => match serde_json::from_slice::<PayloadValue>(json)?.0 {
                Kind::StructValue(object) => object.fields,
                _ => HashMap::new(),
            },
        };
        let (id, vectors) = (self.id.map(format_id), self.vectors.map(format_vectors));
        let shard_key = self.shard_key.map(format_shard_key);
        let order_value = self.order_value.map(|number| OrderValue {
            variant: (number.as_i64().map(order_value::Variant::Int))
                .or(number.as_f64().map(order_value::Variant::Float)),
        });
        match self.score {
            Some(score) => ScoredPoint {
                id,
                payload,
                score,
                version: self.version,
                vectors,
                shard_key,
                order_value,
                prefetch: Vec::new(),
            }
            .encode(output),
            None => RetrievedPoint {
                id,
                payload,
                vectors,
                shard_key,
                order_value,
            }
            .encode(output),
        }
        .expect("a vector grows");
        Ok(())
    }
}

/// Encodes a `PointId`.
pub fn encode_point_id(id: &ItemId) -> Vec<u8> {
    format_id(id).encode_to_vec()
}

/// Encodes a string or a signed integer as a `GroupId`.
pub fn encode_group_id(id: &Json) -> Vec<u8> {
    let kind = match (id.as_u64(), id.as_i64()) {
        (Some(number), _) => group_id::Kind::UnsignedValue(number),
        (_, Some(number)) => group_id::Kind::IntegerValue(number),
        _ => group_id::Kind::StringValue(get_text(id)),
    };
    GroupId { kind: Some(kind) }.encode_to_vec()
}

/// Encodes a `FacetHit` for a string, a signed integer or a boolean.
pub fn encode_facet_hit(value: &Json, count: u64) -> Vec<u8> {
    let variant = Some(match (value.as_bool(), value.as_i64()) {
        (Some(boolean), _) => facet_value::Variant::BoolValue(boolean),
        (_, Some(integer)) => facet_value::Variant::IntegerValue(integer),
        _ => facet_value::Variant::StringValue(get_text(value)),
    });
    let value = Some(FacetValue { variant });
    FacetHit { value, count }.encode_to_vec()
}

fn get_text(json: &Json) -> String {
    json.as_str().unwrap_or_default().to_owned()
}

fn format_id(id: &ItemId) -> PointId {
    PointId {
        point_id_options: id.kind.as_ref().map(|kind| match kind {
            item_id::Kind::Number(number) => PointIdOptions::Num(*number),
            item_id::Kind::Text(text) => PointIdOptions::Uuid(text.clone()),
        }),
    }
}

fn format_shard_key(key: &Json) -> ShardKey {
    let format_keyword = || shard_key::Key::Keyword(get_text(key));
    ShardKey {
        key: Some(
            key.as_u64()
                .map_or_else(format_keyword, shard_key::Key::Number),
        ),
    }
}

fn format_vectors(item: &Item) -> VectorsOutput {
    let wrap_vector = |vector| VectorOutput {
        vector: Some(vector),
        ..VectorOutput::default()
    };
    let format_dense = |vector: &raftvec_api::Vector| {
        let data = vector.to_floats();
        wrap_vector(vector_output::Vector::Dense(DenseVector { data }))
    };
    let options = match (&item.vectors[..], &item.sparse_vectors[..]) {
        ([vector], []) if vector.generation.is_empty() => {
            VectorsOptions::Vector(format_dense(vector))
        }
        (dense, sparse) => {
            let dense =
                (dense.iter()).map(|vector| (vector.generation.clone(), format_dense(vector)));
            let sparse = sparse.iter().map(|vector| {
                let (values, indices) = (vector.values.clone(), vector.indices.clone());
                let output = vector_output::Vector::Sparse(SparseVector { values, indices });
                (vector.field.clone(), wrap_vector(output))
            });
            let vectors = dense.chain(sparse).collect();
            VectorsOptions::Vectors(NamedVectorsOutput { vectors })
        }
    };
    VectorsOutput {
        vectors_options: Some(options),
    }
}

/// A JSON value, parsed straight into Qdrant's message.
struct PayloadValue(Kind);

impl From<PayloadValue> for qdrant::Value {
    fn from(PayloadValue(kind): PayloadValue) -> Self {
        Self { kind: Some(kind) }
    }
}

impl<'de> Deserialize<'de> for PayloadValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(PayloadVisitor).map(Self)
    }
}

struct PayloadVisitor;

impl<'de> Visitor<'de> for PayloadVisitor {
    type Value = Kind;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Kind, E> {
        Ok(Kind::NullValue(0))
    }

    fn visit_bool<E>(self, boolean: bool) -> Result<Kind, E> {
        Ok(Kind::BoolValue(boolean))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Kind, E> {
        Ok(Kind::IntegerValue(number))
    }

    /// The message has no unsigned integer.
    fn visit_u64<E>(self, number: u64) -> Result<Kind, E> {
        Ok((number.try_into()).map_or(Kind::DoubleValue(number as f64), Kind::IntegerValue))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Kind, E> {
        Ok(Kind::DoubleValue(number))
    }

    fn visit_str<E>(self, text: &str) -> Result<Kind, E> {
        Ok(Kind::StringValue(text.to_owned()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Kind, A::Error> {
        let mut values = Vec::new();
        while let Some(value) = sequence.next_element::<PayloadValue>()? {
            values.push(value.into());
        }
        Ok(Kind::ListValue(ListValue { values }))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Kind, A::Error> {
        let mut fields = HashMap::new();
        while let Some((key, value)) = map.next_entry::<_, PayloadValue>()? {
            fields.insert(key, value.into());
        }
        Ok(Kind::StructValue(Struct { fields }))
    }
}

/// Encodes the response for the JSON `result` of a `route` that returns no points.
pub fn encode_result(route: Route, result: &Json, time: f64) -> Vec<u8> {
    use Route::*;
    let iter_elements = |key| result[key].as_array().into_iter().flatten();
    match route {
        GetVersion => HealthCheckReply {
            title: get_text(&result["title"]),
            version: get_text(&result["version"]),
            commit: None,
        }
        .encode_to_vec(),
        ListCollections => {
            let describe = |json: &Json| CollectionDescription {
                name: get_text(&json["name"]),
            };
            let collections = iter_elements("collections").map(describe).collect();
            ListCollectionsResponse { collections, time }.encode_to_vec()
        }
        GetCollection => {
            let result = Some(crate::collection_info::format_collection(result));
            GetCollectionInfoResponse { result, time }.encode_to_vec()
        }
        CheckExistence => {
            let result = Some(CollectionExists {
                exists: result["exists"] == true,
            });
            CollectionExistsResponse { result, time }.encode_to_vec()
        }
        // The messages of these routes have the same fields.
        CreateCollection | DeleteCollection | UpdateAliases | CreateShardKey | DeleteShardKey => {
            CollectionOperationResponse {
                result: *result == true,
                time,
            }
            .encode_to_vec()
        }
        ListAliases | ListCollectionAliases => {
            let describe = |json: &Json| AliasDescription {
                alias_name: get_text(&json["alias_name"]),
                collection_name: get_text(&json["collection_name"]),
            };
            let aliases = iter_elements("aliases").map(describe).collect();
            ListAliasesResponse { aliases, time }.encode_to_vec()
        }
        ListShardKeys => {
            let describe = |json: &Json| ShardKeyDescription {
                key: Some(format_shard_key(&json["key"])),
            };
            let shard_keys = iter_elements("shard_keys").map(describe).collect();
            ListShardKeysResponse { shard_keys, time }.encode_to_vec()
        }
        CreateIndex | DropIndex | AddVector | DropVector | Upsert | UpdateVectors | Delete
        | SetPayload | OverwritePayload | DeletePayloadKeys | ClearPayload => {
            PointsOperationResponse {
                result: Some(COMPLETED_UPDATE),
                time,
                usage: None,
            }
            .encode_to_vec()
        }
        Count => {
            let result = (result["count"].as_u64()).map(|count| CountResult { count });
            CountResponse {
                result,
                time,
                usage: None,
            }
            .encode_to_vec()
        }
        WriteBatch => {
            let result = vec![COMPLETED_UPDATE; result.as_array().map_or(0, Vec::len)];
            UpdateBatchResponse {
                result,
                time,
                usage: None,
            }
            .encode_to_vec()
        }
        Facet | Retrieve | Scroll | Query | QueryBatch | QueryGroups => {
            unreachable!("{route:?} has a result of any size")
        }
    }
}

const COMPLETED_UPDATE: UpdateResult = UpdateResult {
    operation_id: None,
    status: UpdateStatus::Completed as i32,
};
