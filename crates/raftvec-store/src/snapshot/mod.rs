//! Saves and restores the state of a shard.

mod format;
mod index_file;
mod kept_files;
mod metadata;
mod purged_files;
mod restore;
mod save;
mod state_delta;
mod state_files;
mod stored_rows;
mod vector_files;

pub(crate) use format::{decode_versioned, encode_versioned};
pub use format::{estimate_loaded_file_bytes, read_purged_index};
use raftvec_snapshot::{Error, FileRef, Repository};
pub(crate) use restore::restore_state;
pub use save::CapturedSnapshot;
pub(crate) use state_files::SavedState;

pub(crate) fn create_damage_error(
    repository: &Repository,
    file: &FileRef,
    reason: String,
) -> Error {
    Error::Damaged {
        path: repository.get_file_path(file),
        reason,
    }
}
