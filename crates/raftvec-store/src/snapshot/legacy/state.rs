//! State files and deltas.
//!
//! | Format version | What follows the [`Body`] |
//! |---|---|
//! | 3 | Nothing; the shard has cluster version 1 |
//! | 4 | The [`Extension`] |
//! | 5 | That, and the last override |
//! | 6 | Those, and the `deletion_layout_version` of each placement in which it is not 0 |

use std::collections::BTreeMap;

use raftvec_api::{CLUSTER_VERSION_1, GenerationSpec};
use raftvec_resharding::StoredPlacement;
use serde::{Deserialize, Serialize};

use super::placements::Placement;
use super::records::{
    Client, Tenant, TenantExtension, decode_client, decode_tenant, encode_client, encode_tenant,
    encode_tenant_extension,
};
use super::tables::{Segment, SegmentDelta, Table, encode_table};
use super::{messages, take_value};
use crate::rows::{ParseResult, ensure};

const LAST_FORMAT_VERSION: u32 = 6;

/// It follows the collection's UUID and the shard index in a base file, and the previous applied
/// index in a delta.
#[derive(Serialize, Deserialize)]
struct Body<S, T, C> {
    applied_index: u64,
    items: Table<S>,
    generations: Vec<Generation<S>>,
    dropped_generations: Vec<String>,
    indexed_keys: BTreeMap<String, i32>,
    tenants: Vec<(String, T)>,
    last_tenant_id: u32,
    clients: Vec<([u8; 16], C)>,
    expired_client_index: u64,
}

type BaseBody = Body<Segment, Tenant, Client>;
type DeltaBody = Body<SegmentDelta, Option<Tenant>, Option<Client>>;

#[derive(Serialize, Deserialize)]
struct Generation<S> {
    id: u64,
    name: String,
    dimension: u32,
    metric: i32,
    is_active_by_default: bool,
    vectors: Table<S>,
}

/// A delta holds all of it, as a base file does.
#[derive(Default, Serialize, Deserialize)]
struct Extension {
    cluster_version: u32,
    has_explicit_tenants: bool,
    /// The `on_disk` and the `datatype` of each generation.
    storage_options: Vec<(bool, i32)>,
    /// Those that differ from the default.
    tenants: BTreeMap<String, TenantExtension>,
    placements: Vec<(String, Placement)>,
}

/// Everything after the [`Body`].
#[derive(Default, Serialize)]
struct Trailer {
    extension: Extension,
    /// `epoch`, `version_offset` and `layout_epoch`.
    last_override: (u64, u64, u64),
    deletion_versions: BTreeMap<String, u64>,
}

/// Decodes a base file and its deltas, if `files` has any. An error has the index of its file.
pub(in crate::snapshot) fn decode_states(
    files: &[&[u8]],
) -> Result<Vec<messages::State>, (usize, String)> {
    let Some((base_file, delta_files)) = files.split_first() else {
        return Ok(Vec::new());
    };
    let ((collection_uuid, shard_index, base), mut trailer) =
        decode_file::<(String, u32, BaseBody)>(base_file).map_err(|reason| (0, reason))?;
    let mut deltas = Vec::new();
    for (bytes, index) in delta_files.iter().zip(1..) {
        let delta: (u64, DeltaBody);
        (delta, trailer) = decode_file(bytes).map_err(|reason| (index, reason))?;
        deltas.push(delta);
    }
    // A tenant's extension can change without its record, so only the last trailer counts.
    let extensions = &trailer.extension.tenants;
    let mut states = vec![decode_body(0, base, extensions)];
    let deltas = deltas.into_iter();
    states.extend(deltas.map(|(index, body)| decode_body(index, body, extensions)));
    let last_state = &mut states[delta_files.len()];
    last_state.collection_uuid = collection_uuid;
    last_state.shard_index = shard_index;
    add_trailer(last_state, trailer);
    Ok(states)
}

fn decode_file<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> ParseResult<(T, Trailer)> {
    let version: u32 = take_value(&mut bytes)?;
    ensure!(
        (3..=LAST_FORMAT_VERSION).contains(&version),
        "the shard state has the unknown format_version={version}"
    );
    let (value, mut trailer) = (take_value(&mut bytes)?, Trailer::default());
    trailer.extension.cluster_version = CLUSTER_VERSION_1;
    if version >= 4 {
        trailer.extension = take_value(&mut bytes)?;
    }
    if version >= 5 {
        trailer.last_override = take_value(&mut bytes)?;
    }
    if version >= 6 {
        trailer.deletion_versions = take_value(&mut bytes)?;
    }
    Ok((value, trailer))
}

fn decode_body(
    previous_applied_index: u64,
    body: Body<impl Into<messages::Segment>, impl Into<Option<Tenant>>, impl Into<Option<Client>>>,
    extensions: &BTreeMap<String, TenantExtension>,
) -> messages::State {
    let generations = (body.generations.into_iter()).map(|generation| messages::Generation {
        id: generation.id,
        spec: Some(GenerationSpec {
            name: generation.name,
            dimension: generation.dimension,
            metric: generation.metric,
            ..Default::default()
        }),
        is_active_by_default: generation.is_active_by_default,
        vectors: Some(generation.vectors.into()),
        ..Default::default()
    });
    let tenants = body.tenants.into_iter().map(|(name, tenant)| {
        let extension = extensions.get(&name);
        decode_tenant(name, tenant.into(), extension)
    });
    let clients = (body.clients.into_iter()).map(|(id, client)| decode_client(id, client.into()));
    messages::State {
        applied_index: body.applied_index,
        previous_applied_index,
        items: Some(body.items.into()),
        generations: generations.collect(),
        dropped_generations: body.dropped_generations,
        indexed_keys: body.indexed_keys,
        tenants: tenants.collect(),
        clients: clients.collect(),
        last_tenant_id: body.last_tenant_id,
        expired_client_index: body.expired_client_index,
        ..Default::default()
    }
}

fn add_trailer(state: &mut messages::State, trailer: Trailer) {
    let extension = trailer.extension;
    state.format_version = extension.cluster_version;
    state.has_explicit_tenants = extension.has_explicit_tenants;
    let specs = (state.generations.iter_mut()).filter_map(|generation| generation.spec.as_mut());
    for (spec, options) in specs.zip(extension.storage_options) {
        (spec.on_disk, spec.datatype) = options;
    }
    let placements = extension.placements.into_iter().map(|(tenant, placement)| {
        let record = StoredPlacement {
            deletion_layout_version: trailer.deletion_versions.get(&tenant).copied().unwrap_or(0),
            ..placement.into()
        };
        messages::Placement {
            tenant,
            record: Some(record),
            ..Default::default()
        }
    });
    state.placements = placements.collect();
    let (epoch, version_offset, layout_epoch) = trailer.last_override;
    state.last_override = Some(messages::Override {
        epoch,
        version_offset,
        layout_epoch,
        ..Default::default()
    });
}

/// Encodes a base file. It omits what the format has no field for.
pub(in crate::snapshot) fn encode_state(state: messages::State) -> Option<Vec<u8>> {
    let last_override = state.last_override?;
    let mut trailer = Trailer {
        last_override: (
            last_override.epoch,
            last_override.version_offset,
            last_override.layout_epoch,
        ),
        ..Trailer::default()
    };
    let extension = &mut trailer.extension;
    extension.cluster_version = state.format_version;
    extension.has_explicit_tenants = state.has_explicit_tenants;
    extension.tenants = (state.tenants.iter())
        .filter_map(|tenant| Some((tenant.name.clone(), encode_tenant_extension(tenant)?)))
        .collect();
    for placement in state.placements {
        let (tenant, record) = (placement.tenant, placement.record?);
        if record.deletion_layout_version > 0 {
            (trailer.deletion_versions).insert(tenant.clone(), record.deletion_layout_version);
        }
        extension.placements.push((tenant, record.into()));
    }
    let generations = state.generations.into_iter().map(|generation| {
        let spec = generation.spec?;
        (extension.storage_options).push((spec.on_disk, spec.datatype));
        Some(Generation {
            id: generation.id,
            name: spec.name,
            dimension: spec.dimension,
            metric: spec.metric,
            is_active_by_default: generation.is_active_by_default,
            vectors: encode_table(generation.vectors?)?,
        })
    });
    let body = BaseBody {
        applied_index: state.applied_index,
        items: encode_table(state.items?)?,
        generations: generations.collect::<Option<_>>()?,
        dropped_generations: state.dropped_generations,
        indexed_keys: state.indexed_keys,
        tenants: state.tenants.into_iter().map(encode_tenant).collect(),
        last_tenant_id: state.last_tenant_id,
        clients: state.clients.into_iter().map(encode_client).collect(),
        expired_client_index: state.expired_client_index,
    };
    let header = (
        LAST_FORMAT_VERSION,
        state.collection_uuid,
        state.shard_index,
    );
    postcard::to_stdvec(&(header, body, trailer)).ok()
}
