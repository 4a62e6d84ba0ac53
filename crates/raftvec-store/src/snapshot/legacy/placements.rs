//! The state of a tenant's moves.

use std::collections::BTreeMap;

use raftvec_resharding::StoredPlacement;
use serde::{Deserialize, Serialize};

use super::convert_all;

#[derive(Serialize, Deserialize)]
pub(super) struct Placement {
    layout: Option<TenantLayout>,
    dependencies: BTreeMap<u32, u64>,
    version_offset: u64,
    tenant_move: Option<TenantMove>,
    attempt_version: u64,
    phase: u32,
}

#[derive(Serialize, Deserialize)]
struct TenantLayout {
    version: u64,
    shard_indexes: Vec<u32>,
    previous: Vec<TenantLayout>,
    retired_index: u64,
}

#[derive(Serialize, Deserialize)]
struct TenantMove {
    tenant: String,
    source_shard_indexes: Vec<u32>,
    target_shard_indexes: Vec<u32>,
    reason: String,
    state: i32,
    layout_version: u64,
    failed_attempt_count: u32,
    error: String,
    cutover: Option<Cutover>,
    log_index: u64,
    is_automatic: bool,
}

#[derive(Serialize, Deserialize)]
struct Cutover {
    layout: Option<TenantLayout>,
    positions: BTreeMap<u32, u64>,
    max_item_version: u64,
    active_generations: Vec<String>,
    is_deleted: bool,
}

/// Implements `From` in both directions, for types whose fields have equal names. A field is moved,
/// or passed through the function after its colon.
macro_rules! convert_fields {
    ($legacy:ty, $message:ty, $($field:ident $(: $convert:path)?),+) => {
        impl From<$legacy> for $message {
            fn from(value: $legacy) -> Self {
                Self { $($field: $($convert)?(value.$field),)+ ..Default::default() }
            }
        }

        impl From<$message> for $legacy {
            fn from(value: $message) -> Self {
                Self { $($field: $($convert)?(value.$field),)+ }
            }
        }
    };
}

convert_fields! {
    Placement, StoredPlacement,
    layout: convert_option, dependencies, version_offset, tenant_move: convert_option,
    attempt_version, phase
}

convert_fields! {
    TenantLayout, raftvec_api::TenantLayout,
    version, shard_indexes, previous: convert_all, retired_index
}

convert_fields! {
    TenantMove, raftvec_api::TenantMove,
    tenant, source_shard_indexes, target_shard_indexes, reason, state, layout_version,
    failed_attempt_count, error, cutover: convert_option, log_index, is_automatic
}

convert_fields! {
    Cutover, raftvec_api::Cutover,
    layout: convert_option, positions, max_item_version, active_generations, is_deleted
}

fn convert_option<A: Into<B>, B>(value: Option<A>) -> Option<B> {
    value.map(Into::into)
}
