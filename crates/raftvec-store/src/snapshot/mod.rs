//! Saves and restores the state of a shard.

mod format;
mod index_file;
mod kept_files;
mod legacy;
mod messages;
mod metadata;
mod purged_files;
mod records;
mod restore;
mod root;
mod save;
mod sparse_files;
mod state_files;
mod stored_rows;
mod stored_state;
mod vector_files;

use raftvec_snapshot::{Error, FileRef, Repository};
pub(crate) use restore::restore_state;
pub(crate) use root::read_sparse_index_bytes;
pub use root::{estimate_loaded_file_bytes, read_evictable_payload_bytes, read_purged_index};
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
