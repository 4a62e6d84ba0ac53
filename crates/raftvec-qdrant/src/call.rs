//! The table of methods.

use ::qdrant_client::qdrant::*;
use bytes::Bytes;
use prost::Message;
use raftvec_api::{Error, Result};
use serde_json::{Map, Value};

use crate::route::Route;
use crate::vector::DenseVectors;
use crate::{collection, query, write};

/// A gRPC call as a request of the REST API.
pub struct Call {
    /// The route that serves it.
    pub route: Route,
    /// Empty if the route has none.
    pub collection: String,
    /// The field or vector that the route's path names.
    pub name: String,
    /// In seconds.
    pub timeout: Option<u64>,
    /// It does not depend on the order in which the client has encoded its maps. Each dense vector
    /// is `[index]`, with an index of `dense_vectors`.
    pub json: Bytes,
    /// Packed little-endian float32 values.
    pub dense_vectors: Vec<Bytes>,
}

/// Returns whether `path` is that of a method of one of Qdrant's services.
pub fn is_qdrant_path(path: &str) -> bool {
    path.starts_with("/qdrant.")
}

/// The fields of a request that the REST API has in the URL.
#[derive(Default)]
struct Target {
    collection: String,
    name: String,
    timeout: Option<u64>,
}

/// Decodes the request of the method at `path`. Returns `None` if the method is not supported.
pub fn translate_call(path: &str, message: &[u8]) -> Result<Option<Call>> {
    let dense = &mut DenseVectors::default();
    /// Takes the route, the message, the fields of its target, and the conversion of the rest.
    macro_rules! translate {
        ($route:ident, $message:ty, {$($field:ident: $source:ident),*}, $convert:expr) => {{
            let request = <$message>::decode(message).map_err(|error| {
                Error::invalid_argument(format!("the request is malformed: {error}"))
            })?;
            #[allow(clippy::needless_update, reason = "some targets have all fields")]
            let target = Target { $($field: request.$source.clone(),)* ..Target::default() };
            (Route::$route, target, $convert(request)?)
        }};
        ($route:ident, $message:ty, $convert:expr) => {
            translate!($route, $message, {collection: collection_name, timeout: timeout}, $convert)
        };
    }
    let (route, target, json) = match path.trim_start_matches("/qdrant.") {
        "Qdrant/HealthCheck" => translate!(GetVersion, HealthCheckRequest, {}, omit_body),
        "Collections/List" => translate!(ListCollections, ListCollectionsRequest, {}, omit_body),
        "Collections/Get" => {
            translate!(GetCollection, GetCollectionInfoRequest, {collection: collection_name}, omit_body)
        }
        "Collections/CollectionExists" => {
            translate!(CheckExistence, CollectionExistsRequest, {collection: collection_name}, omit_body)
        }
        "Collections/Create" => translate!(
            CreateCollection,
            CreateCollection,
            collection::convert_creation
        ),
        "Collections/Delete" => translate!(DeleteCollection, DeleteCollection, omit_body),
        "Collections/UpdateAliases" => {
            translate!(UpdateAliases, ChangeAliases, {timeout: timeout}, collection::convert_alias_changes)
        }
        "Collections/ListAliases" => translate!(ListAliases, ListAliasesRequest, {}, omit_body),
        "Collections/ListCollectionAliases" => {
            translate!(ListCollectionAliases, ListCollectionAliasesRequest, {collection: collection_name}, omit_body)
        }
        "Collections/CreateShardKey" => translate!(
            CreateShardKey,
            CreateShardKeyRequest,
            collection::convert_key_creation
        ),
        "Collections/DeleteShardKey" => translate!(
            DeleteShardKey,
            DeleteShardKeyRequest,
            collection::convert_key_deletion
        ),
        "Collections/ListShardKeys" => {
            translate!(ListShardKeys, ListShardKeysRequest, {collection: collection_name}, omit_body)
        }
        "Points/CreateFieldIndex" => translate!(
            CreateIndex,
            CreateFieldIndexCollection,
            collection::convert_index
        ),
        "Points/DeleteFieldIndex" => translate!(
            DropIndex,
            DeleteFieldIndexCollection,
            {collection: collection_name, name: field_name, timeout: timeout},
            omit_body
        ),
        "Points/CreateVectorName" => translate!(
            AddVector,
            CreateVectorNameRequest,
            {collection: collection_name, name: vector_name, timeout: timeout},
            collection::convert_named_vector
        ),
        "Points/DeleteVectorName" => translate!(
            DropVector,
            DeleteVectorNameRequest,
            {collection: collection_name, name: vector_name, timeout: timeout},
            omit_body
        ),
        "Points/Upsert" => translate!(Upsert, UpsertPoints, |request| write::convert_upsert(
            request, dense
        )),
        "Points/UpdateVectors" => translate!(UpdateVectors, UpdatePointVectors, |request| {
            write::convert_vector_update(request, dense)
        }),
        "Points/Delete" => translate!(Delete, DeletePoints, write::convert_delete),
        "Points/SetPayload" => {
            translate!(SetPayload, SetPayloadPoints, write::convert_payload_change)
        }
        "Points/OverwritePayload" => translate!(
            OverwritePayload,
            SetPayloadPoints,
            write::convert_payload_change
        ),
        "Points/DeletePayload" => translate!(
            DeletePayloadKeys,
            DeletePayloadPoints,
            write::convert_key_deletion
        ),
        "Points/ClearPayload" => translate!(
            ClearPayload,
            ClearPayloadPoints,
            write::convert_payload_clearing
        ),
        "Points/UpdateBatch" => translate!(WriteBatch, UpdateBatchPoints, |request| {
            write::convert_batch(request, dense)
        }),
        "Points/Facet" => translate!(Facet, FacetCounts, query::convert_facet),
        "Points/Get" => translate!(Retrieve, GetPoints, query::convert_retrieval),
        "Points/Scroll" => translate!(Scroll, ScrollPoints, query::convert_scroll),
        "Points/Count" => translate!(Count, CountPoints, query::convert_count),
        "Points/Query" => translate!(Query, QueryPoints, |request| query::convert_query(
            request, dense
        )),
        "Points/QueryBatch" => translate!(QueryBatch, QueryBatchPoints, |request| {
            query::convert_query_batch(request, dense)
        }),
        "Points/QueryGroups" => translate!(QueryGroups, QueryPointGroups, |request| {
            query::convert_grouped_query(request, dense)
        }),
        // Their responses are encoded like those of the queries.
        "Points/Search" => translate!(Query, SearchPoints, |request| query::convert_search(
            request, dense
        )),
        "Points/SearchBatch" => translate!(QueryBatch, SearchBatchPoints, |request| {
            query::convert_search_batch(request, dense)
        }),
        "Points/SearchGroups" => translate!(QueryGroups, SearchPointGroups, |request| {
            query::convert_grouped_search(request, dense)
        }),
        _ => return Ok(None),
    };
    Ok(Some(Call {
        route,
        collection: target.collection,
        name: target.name,
        timeout: target.timeout,
        json: serde_json::to_vec(&json)
            .expect("a value has only string keys")
            .into(),
        dense_vectors: std::mem::take(&mut dense.0),
    }))
}

fn omit_body<T>(_: T) -> Result<Value> {
    Ok(Map::new().into())
}

#[cfg(test)]
mod tests {
    use prost::encoding::bytes::encode;

    use super::*;

    fn translate_upsert(points: Vec<PointStruct>) -> Result<Call> {
        let message = UpsertPointsBuilder::new("c", points)
            .build()
            .encode_to_vec();
        translate_call("/qdrant.Points/Upsert", &message).map(Option::unwrap)
    }

    #[test]
    fn translation_does_not_depend_on_the_order_of_maps() {
        let translate_point = || {
            let mut point = PointStruct::new(1, vec![0.0], ::qdrant_client::Payload::new());
            let mut vectors = NamedVectors::default();
            for index in 0..8 {
                point.payload.insert(index.to_string(), index.into());
                vectors = vectors.add_vector(index.to_string(), vec![index as f32]);
            }
            point.vectors = Some(vectors.into());
            let call = translate_upsert(vec![point]).unwrap();
            (call.json, call.dense_vectors)
        };
        assert_eq!(translate_point(), translate_point());
    }

    #[test]
    fn number_that_json_lacks_is_refused() {
        let point = PointStruct::new(1, vec![0.0], [("price", f64::NAN.into())]);
        let error = translate_upsert(vec![point]).err().unwrap();
        assert_eq!(
            error.message,
            "points[0]: payload: key price: the value is NaN; it must be finite"
        );
    }

    #[test]
    fn deep_nesting_is_refused() {
        // `Filter.must`, `Condition.filter`, and finally `CountPoints.filter`.
        let tags = [2, 4].repeat(5_000).into_iter().chain([2, 2]);
        let message = tags.skip(1).fold(Vec::new(), |inner, tag| {
            let mut outer = Vec::new();
            encode(tag, &inner, &mut outer);
            outer
        });
        let path = "/qdrant.Points/Count";
        assert!(crate::estimate_decoded_bytes(path, &message) > 0);
        let error = translate_call(path, &message).err().unwrap();
        assert!(error.message.contains("recursion limit"), "{error}");
    }
}
