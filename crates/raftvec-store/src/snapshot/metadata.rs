//! Reads parts of a snapshot's state, without loading rows.

use bytes::Bytes;
use raftvec_snapshot::{FileRef, Manifest, Repository, Result, format_data_file_name};

use super::SavedState;
use super::restore::decode_root;
use super::state_files::decode_chain;
use super::stored_state::StoredState;
use crate::{RecordedWrites, ShardMetadata};

impl ShardMetadata {
    /// Reads the state files of `manifest`.
    pub fn load(repository: &Repository, manifest: &Manifest) -> Result<Self> {
        let root = decode_root(manifest)?;
        let state = SavedState::load(repository, root.state_files)?.state;
        Ok(Self::from_state(state))
    }

    /// Lists the state files of `manifest`.
    pub fn list_files(manifest: &Manifest) -> Result<Vec<FileRef>> {
        Ok(decode_root(manifest)?.state_files)
    }

    /// Decodes the verified `contents` of the files that [`Self::list_files`] returns.
    pub fn decode(manifest: &Manifest, contents: &[Bytes]) -> Result<Self> {
        let files = Self::list_files(manifest)?;
        let contents = Vec::from_iter(contents.iter().map(|content| &content[..]));
        decode_chain(&contents, |index| {
            format_data_file_name(files[index]).into()
        })
        .map(Self::from_state)
    }

    fn from_state(state: StoredState) -> Self {
        let generations = state.generations.into_iter();
        Self {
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
        }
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
