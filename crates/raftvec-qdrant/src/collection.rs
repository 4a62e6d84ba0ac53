//! The changes of collections, shard keys, payload indexes and named vectors.

use qdrant_client::qdrant::alias_operations::Action;
use qdrant_client::qdrant::create_vector_name_request::VectorConfig;
use qdrant_client::qdrant::payload_index_params::IndexParams;
use qdrant_client::qdrant::vectors_config::Config;
use qdrant_client::qdrant::{
    ChangeAliases, CreateAlias, CreateCollection, CreateFieldIndexCollection, CreateShardKey,
    CreateShardKeyRequest, CreateVectorNameRequest, Datatype, DeleteAlias, DeleteShardKeyRequest,
    DenseVectorCreationConfig, Distance, FieldType, Memory, Modifier, RenameAlias, ShardingMethod,
    SparseIndexConfig, SparseVectorParams, VectorParams,
};
use raftvec_api::{Error, Result};
use serde_json::{Map, Value};

use crate::value::{
    convert_list, convert_optional, convert_shard_key, create_unsupported_error, object,
    parse_enum, refuse_fields, require_field,
};

/// Returns the name of the enum's value `number` in lower case, as the REST API spells it.
fn convert_enum<T: TryFrom<i32>>(
    field: &str,
    number: Option<i32>,
    get_name: fn(&T) -> &'static str,
) -> Result<Value> {
    convert_optional(number, |number| {
        Ok(get_name(&parse_enum(field, number)?).to_lowercase().into())
    })
}

fn convert_datatype(datatype: Option<i32>) -> Result<Value> {
    let datatype = datatype.filter(|&number| number != Datatype::Default as i32);
    convert_enum("datatype", datatype, Datatype::as_str_name)
}

fn convert_dense_parameters(parameters: VectorParams) -> Result<Value> {
    let VectorParams {
        size,
        distance,
        hnsw_config: _,
        quantization_config: _,
        on_disk,
        datatype,
        multivector_config,
        memory,
    } = parameters;
    refuse_fields([("multivector_config", multivector_config.is_some())])?;
    let memory = memory.filter(|&number| number != Memory::Unknown as i32);
    Ok(object! {
        "size": size,
        "distance": parse_enum::<Distance>("distance", distance)?.as_str_name(),
        "on_disk": on_disk,
        "datatype": convert_datatype(datatype)?,
        "memory": convert_enum("memory", memory, Memory::as_str_name)?,
    })
}

fn convert_sparse_parameters(parameters: SparseVectorParams) -> Result<Value> {
    let SparseVectorParams { index, modifier } = parameters;
    let SparseIndexConfig {
        full_scan_threshold: _,
        on_disk: _,
        datatype,
        memory: _,
    } = index.unwrap_or_default();
    Ok(object! {
        "index": object! {"datatype": convert_datatype(datatype)?},
        "modifier": convert_enum("modifier", modifier, Modifier::as_str_name)?,
    })
}

fn convert_by_name<T>(
    parameters_by_name: impl IntoIterator<Item = (String, T)>,
    convert: fn(T) -> Result<Value>,
) -> Result<Value> {
    let entries = parameters_by_name.into_iter();
    (entries.map(|(name, parameters)| Ok((name, convert(parameters)?)))).collect()
}

pub fn convert_creation(request: CreateCollection) -> Result<Value> {
    let CreateCollection {
        collection_name: _,
        hnsw_config: _,
        wal_config: _,
        optimizers_config: _,
        shard_number,
        on_disk_payload: _,
        timeout: _,
        vectors_config,
        replication_factor,
        write_consistency_factor: _,
        quantization_config: _,
        sharding_method,
        sparse_vectors_config,
        strict_mode_config,
        metadata,
        payload: _,
        id_tracker: _,
        rescoring_strategy: _,
    } = request;
    refuse_fields([
        (
            "strict_mode_config",
            strict_mode_config.is_some_and(|config| config != Default::default()),
        ),
        ("metadata", !metadata.is_empty()),
    ])?;
    Ok(object! {
        "vectors": match vectors_config.and_then(|vectors| vectors.config) {
            None => Map::new().into(),
            Some(Config::Params(parameters)) => convert_dense_parameters(parameters)?,
            Some(Config::ParamsMap(named)) => convert_by_name(named.map, convert_dense_parameters)?,
        },
        "sparse_vectors": convert_optional(sparse_vectors_config, |named| {
            convert_by_name(named.map, convert_sparse_parameters)
        })?,
        "shard_number": shard_number,
        "replication_factor": replication_factor,
        "sharding_method":
            convert_enum("sharding_method", sharding_method, ShardingMethod::as_str_name)?,
    })
}

pub fn convert_alias_changes(request: ChangeAliases) -> Result<Value> {
    let ChangeAliases {
        actions,
        timeout: _,
    } = request;
    let actions = convert_list("actions", actions, |element| {
        Ok(match require_field("action", element.action)? {
            Action::CreateAlias(CreateAlias {
                collection_name,
                alias_name,
            }) => object! {
                "create_alias": object! {"collection_name": collection_name, "alias_name": alias_name},
            },
            Action::RenameAlias(RenameAlias {
                old_alias_name,
                new_alias_name,
            }) => object! {
                "rename_alias": object! {
                    "old_alias_name": old_alias_name,
                    "new_alias_name": new_alias_name,
                },
            },
            Action::DeleteAlias(DeleteAlias { alias_name }) => {
                object! {"delete_alias": object! {"alias_name": alias_name}}
            }
        })
    });
    Ok(object! {"actions": actions?})
}

pub fn convert_key_creation(request: CreateShardKeyRequest) -> Result<Value> {
    let CreateShardKey {
        shard_key,
        shards_number,
        replication_factor,
        placement,
        initial_state,
    } = request.request.unwrap_or_default();
    refuse_fields([
        ("placement", !placement.is_empty()),
        ("initial_state", initial_state.is_some()),
    ])?;
    Ok(object! {
        "shard_key": convert_shard_key(shard_key.unwrap_or_default())?,
        "shards_number": shards_number,
        "replication_factor": replication_factor,
    })
}

pub fn convert_key_deletion(request: DeleteShardKeyRequest) -> Result<Value> {
    let shard_key = request.request.and_then(|request| request.shard_key);
    Ok(object! {"shard_key": convert_shard_key(shard_key.unwrap_or_default())?})
}

/// As over HTTP, the parameters of an index only give its type.
pub fn convert_index(request: CreateFieldIndexCollection) -> Result<Value> {
    use IndexParams::*;
    let CreateFieldIndexCollection {
        collection_name: _,
        wait: _,
        field_name,
        field_type,
        field_index_params,
        ordering: _,
        timeout: _,
    } = request;
    let parameters = field_index_params.and_then(|parameters| parameters.index_params);
    let parameters_type = parameters.map(|parameters| match parameters {
        KeywordIndexParams(_) => FieldType::Keyword,
        IntegerIndexParams(_) => FieldType::Integer,
        FloatIndexParams(_) => FieldType::Float,
        GeoIndexParams(_) => FieldType::Geo,
        TextIndexParams(_) => FieldType::Text,
        BoolIndexParams(_) => FieldType::Bool,
        DatetimeIndexParams(_) => FieldType::Datetime,
        UuidIndexParams(_) => FieldType::Uuid,
    });
    let field_type = field_type
        .map(|number| parse_enum("field_type", number))
        .transpose()?;
    let field_type = require_field("field_type", field_type.or(parameters_type))?;
    if let Some(other_type) = parameters_type.filter(|&other_type| other_type != field_type) {
        return Err(Error::invalid_argument(format!(
            "field_type is {field_type:?}, but field_index_params are those of {other_type:?}"
        )));
    }
    let type_name = field_type.as_str_name().trim_start_matches("FieldType");
    Ok(object! {"field_name": field_name, "field_schema": type_name.to_lowercase()})
}

pub fn convert_named_vector(request: CreateVectorNameRequest) -> Result<Value> {
    let CreateVectorNameRequest {
        collection_name: _,
        wait: _,
        vector_name: _,
        vector_config,
        timeout: _,
        ordering: _,
    } = request;
    let VectorConfig::DenseConfig(config) = require_field("vector_config", vector_config)? else {
        return Err(create_unsupported_error("sparse_config"));
    };
    let DenseVectorCreationConfig {
        size,
        distance,
        multivector_config,
        datatype,
    } = config;
    let parameters = VectorParams {
        size,
        distance,
        multivector_config,
        datatype,
        ..VectorParams::default()
    };
    Ok(object! {"dense": convert_dense_parameters(parameters)?})
}
