//! Turns the snapshots of one collection into the first snapshots of another.

mod deleted_tenants;
mod plan;
mod write_results;

use std::sync::Arc;

use prost::Message;
use raftvec_api::shard_command::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    ApplyError, CLUSTER_VERSION_1, DeleteTenant, ShardCommand, ShardRepair, Target, TenantPolicy,
    WriteRequest,
};
use raftvec_snapshot::{Error, FileHandle, Manifest, Repository, Result, SnapshotContents};

pub use self::deleted_tenants::{
    has_tenant_been_emptied, is_erasure_later, is_tenant_marked, list_stored_tenants,
    plan_deletion_marks,
};
pub use self::plan::{ShardMetadata, plan_repairs};
use self::write_results::adopt_results;
use crate::apply::{State, decode_entries};
use crate::snapshot::restore_state;
use crate::view::View;
use crate::{CapturedSnapshot, ShardConfig};

/// How [`adopt_snapshot`] changes a snapshot.
pub struct Adoption {
    /// The collection that saved the snapshot.
    pub source_uuid: String,
    /// The position of the result, which must exceed the snapshot's.
    pub log_index: u64,
    /// A version that the cluster has reached. The result follows its rules from the first request.
    pub cluster_version: u32,
    /// This shard's result of [`plan_repairs`].
    pub repair: ShardRepair,
    /// Whether a retry of a write that the snapshot contains is still recognized, unless `repair`
    /// undoes that write.
    pub keeps_write_ids: bool,
}

/// Loads `manifest`, and saves it as the state of the shard `config`. Segments and graph files are
/// reused, not rewritten.
pub fn adopt_snapshot(
    config: ShardConfig,
    repository: &Repository,
    manifest: &Manifest,
    adoption: &Adoption,
) -> Result<(SnapshotContents, Vec<FileHandle>)> {
    let source_config = Arc::new(ShardConfig {
        collection_uuid: adoption.source_uuid.clone(),
        ..config.clone()
    });
    let mut state = restore_state(&source_config, repository, manifest)?;
    advance_log_index(&mut state.view, adoption.log_index);
    for tenant in &adoption.repair.removed_tenants {
        remove_tenant(&mut state, tenant).map_err(|error| Error::Damaged {
            path: format!("snapshot of collection {}", adoption.source_uuid).into(),
            reason: error.to_string(),
        })?;
    }
    for tenant in &adoption.repair.created_tenants {
        // The last step of a deletion would mark the tenant as deleted again.
        while state.view.get_tenant(tenant).extension.bulk_write.is_some() {
            state.continue_bulk_write(tenant);
        }
    }
    repair_schema(&mut state.view, &adoption.repair);
    for tenant in &adoption.repair.deleted_tenants {
        state.delete_restored_tenant(tenant);
    }
    for (tenant, &holds_items) in &adoption.repair.marked_tenants {
        state.view.mark_restored_tenant(tenant, holds_items);
    }
    if adoption.keeps_write_ids {
        adopt_results(&mut state.deduplication, &config.collection_uuid, adoption);
    } else {
        state.deduplication.expire_clients(adoption.log_index);
        state.view.expire_keyed_write_refusals(adoption.log_index);
    }
    let previous_version = state.view.format_version;
    state.view.format_version = previous_version.max(adoption.cluster_version);
    state.update_purge(None, previous_version);
    CapturedSnapshot::new(&state, &Default::default())
        .assign_config(config)
        .write(repository)
}

/// Subtracts the skipped indexes from the tenants' offsets, so that restores do not accumulate in
/// their versions.
fn advance_log_index(view: &mut View, log_index: u64) {
    let skipped_count = log_index.saturating_sub(view.applied_index);
    for (name, mut placement) in view.placements.clone() {
        let offset = &mut Arc::make_mut(&mut placement).version_offset;
        *offset = offset.saturating_sub(skipped_count);
        view.placements.insert(name, placement);
    }
    // The new group has had no override.
    let last_override = &mut view.last_override;
    last_override.epoch = 0;
    last_override.version_offset = last_override.version_offset.saturating_sub(skipped_count);
    view.applied_index = log_index;
}

/// Deletes the items and the record of a tenant whose home is another shard.
fn remove_tenant(state: &mut State, tenant: &str) -> std::result::Result<(), ApplyError> {
    let command = ShardCommand {
        // A command of this version applies whole, in one entry.
        format_version: CLUSTER_VERSION_1,
        kind: Some(Kind::Write(WriteRequest {
            target: Some(Target {
                tenant: tenant.to_owned(),
                ..Target::default()
            }),
            operation: Some(Operation::DeleteTenant(DeleteTenant::default())),
            ..WriteRequest::default()
        })),
        keeps_vector_rows: false,
    };
    let command = Some(command.encode_to_vec().into());
    for entry in decode_entries(&[(state.view.applied_index, command)], &[]) {
        state.apply_entry(&mut entry?)?;
    }
    state.view.tenants.remove_if_empty(tenant);
    Ok(())
}

fn repair_schema(view: &mut View, repair: &ShardRepair) {
    if let (Some(name), Ok(index)) = (&repair.generation_name, view.find_generation("")) {
        name.clone_into(&mut view.generations[index].metadata.spec.name);
    }
    for spec in &repair.added_generations {
        let next_id = view.get_next_generation_id();
        let was_dropped = view.dropped_generations.remove(&spec.name).is_some();
        if was_dropped
            && repair.first_generation.as_ref() == Some(&spec.name)
            && view.find_generation_by_id(0).is_none()
        {
            // The unnamed alias and the comparison of schemas depend on this id and index.
            view.insert_generation(0, 0, spec.clone(), false);
        } else {
            view.reserve_generation_ids(next_id);
            view.push_generation(spec.clone(), false);
        }
    }
    for name in &repair.dropped_generations {
        match view.find_generation(name) {
            Ok(index) => view.remove_generation(index),
            Err(_) => _ = view.dropped_generations.insert(name.clone()),
        }
    }
    for deactivation in &repair.deactivations {
        let Ok(index) = view.find_generation(&deactivation.generation) else {
            continue;
        };
        if let Some(name) = &deactivation.tenant {
            let mut tenant = view.get_tenant(name).into_owned();
            tenant.coverages[index].is_active = false;
            view.tenants.insert(name, tenant);
        } else {
            view.generations[index].metadata.is_active_by_default = false;
        }
    }
    for key in &repair.dropped_payload_indexes {
        Arc::make_mut(&mut view.indexed_keys).remove(key);
    }
    if repair.allows_implicit_tenants {
        // It fails only for a collection without tenants, which has no policy.
        _ = view.set_tenant_policy(&TenantPolicy { is_explicit: false });
    }
    for name in &repair.created_tenants {
        view.create_tenant(name);
    }
}
