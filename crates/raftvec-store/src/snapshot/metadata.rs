//! Reads parts of a snapshot's state, without loading rows.

use raftvec_snapshot::{Manifest, Repository, Result};

use super::SavedState;
use super::restore::decode_root;
use crate::{RecordedWrites, ShardMetadata};

impl ShardMetadata {
    /// Reads the state files of `manifest`.
    pub fn load(repository: &Repository, manifest: &Manifest) -> Result<Self> {
        let root = decode_root(manifest)?;
        let state = SavedState::load(repository, root.state_files)?.state;
        let generations = state.generations.into_iter();
        Ok(Self {
            format_version: state.format_version,
            applied_index: state.applied_index,
            override_version_offset: state.last_override.version_offset,
            has_explicit_tenants: state.has_explicit_tenants,
            generations: generations.map(|(metadata, _)| metadata).collect(),
            dropped_generations: state.dropped_generations,
            indexed_keys: state.indexed_keys,
            tenants: state.tenants,
            placements: state.placements,
            clients: state.clients,
        })
    }
}

impl RecordedWrites {
    /// Reads the state files of `manifest`, and none of its rows.
    pub fn load(repository: &Repository, manifest: &Manifest) -> raftvec_snapshot::Result<Self> {
        let root = decode_root(manifest)?;
        let state = SavedState::load(repository, root.state_files)?.state;
        Ok(Self::new(
            state.applied_index,
            &state.clients,
            &state.tenants,
            &state.placements,
        ))
    }
}
