//! The description of a collection, from the result of `GET /collections/{collection}`.

use std::collections::HashMap;

use ::qdrant_client::qdrant::vectors_config::Config;
use ::qdrant_client::qdrant::*;
use serde_json::Value as Json;

fn format_map<T>(json: &Json, format: fn(&Json) -> T) -> HashMap<String, T> {
    let entries = json.as_object().into_iter().flatten();
    (entries.map(|(name, value)| (name.clone(), format(value)))).collect()
}

/// The REST API spells the name of an enum's value with a first letter in either case.
fn find_enum_value<T: Into<i32>>(json: &Json, parse: fn(&str) -> Option<T>) -> Option<i32> {
    let mut name = json.as_str()?.to_owned();
    name.get_mut(..1)?.make_ascii_uppercase();
    parse(&name).map(Into::into)
}

fn get_u32(json: &Json) -> Option<u32> {
    json.as_u64()?.try_into().ok()
}

pub fn format_collection(json: &Json) -> CollectionInfo {
    let (hnsw, optimizer) = (
        &json["config"]["hnsw_config"],
        &json["config"]["optimizer_config"],
    );
    let config = CollectionConfig {
        params: Some(format_parameters(&json["config"]["params"])),
        hnsw_config: Some(HnswConfigDiff {
            m: hnsw["m"].as_u64(),
            ef_construct: hnsw["ef_construct"].as_u64(),
            full_scan_threshold: hnsw["full_scan_threshold"].as_u64(),
            ..HnswConfigDiff::default()
        }),
        optimizer_config: Some(OptimizersConfigDiff {
            deleted_threshold: optimizer["deleted_threshold"].as_f64(),
            vacuum_min_vector_number: optimizer["vacuum_min_vector_number"].as_u64(),
            default_segment_number: optimizer["default_segment_number"].as_u64(),
            flush_interval_sec: optimizer["flush_interval_sec"].as_u64(),
            ..OptimizersConfigDiff::default()
        }),
        // Python's client requires it over gRPC. These are the lowest values that Qdrant allows.
        wal_config: Some(WalConfigDiff {
            wal_capacity_mb: Some(1),
            wal_segments_ahead: Some(0),
            wal_retain_closed: None,
        }),
        ..CollectionConfig::default()
    };
    CollectionInfo {
        status: find_enum_value(&json["status"], CollectionStatus::from_str_name).unwrap_or(0),
        optimizer_status: Some(OptimizerStatus {
            ok: json["optimizer_status"] == "ok",
            error: String::new(),
        }),
        segments_count: json["segments_count"].as_u64().unwrap_or(0),
        config: Some(config),
        payload_schema: format_map(&json["payload_schema"], |index| PayloadSchemaInfo {
            data_type: find_enum_value(&index["data_type"], PayloadSchemaType::from_str_name)
                .unwrap_or(0),
            params: None,
            points: index["points"].as_u64(),
        }),
        points_count: json["points_count"].as_u64(),
        indexed_vectors_count: json["indexed_vectors_count"].as_u64(),
        ..CollectionInfo::default()
    }
}

fn format_parameters(json: &Json) -> CollectionParams {
    let (dense, sparse) = (&json["vectors"], &json["sparse_vectors"]);
    let vectors = match dense["size"].is_number() {
        true => Config::Params(format_dense_parameters(dense)),
        false => Config::ParamsMap(VectorParamsMap {
            map: format_map(dense, format_dense_parameters),
        }),
    };
    CollectionParams {
        shard_number: get_u32(&json["shard_number"]).unwrap_or(0),
        vectors_config: Some(VectorsConfig {
            config: Some(vectors),
        }),
        replication_factor: get_u32(&json["replication_factor"]),
        write_consistency_factor: get_u32(&json["write_consistency_factor"]),
        sharding_method: find_enum_value(&json["sharding_method"], ShardingMethod::from_str_name),
        sparse_vectors_config: sparse.is_object().then(|| SparseVectorConfig {
            map: format_map(sparse, |field| SparseVectorParams {
                index: None,
                modifier: find_enum_value(&field["modifier"], Modifier::from_str_name),
            }),
        }),
        ..CollectionParams::default()
    }
}

fn format_dense_parameters(json: &Json) -> VectorParams {
    VectorParams {
        size: json["size"].as_u64().unwrap_or(0),
        distance: find_enum_value(&json["distance"], Distance::from_str_name).unwrap_or(0),
        on_disk: json["on_disk"].as_bool(),
        datatype: find_enum_value(&json["datatype"], Datatype::from_str_name),
        ..VectorParams::default()
    }
}
