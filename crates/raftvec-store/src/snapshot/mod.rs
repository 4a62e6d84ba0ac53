//! Saves and restores the state of a shard.

mod format;
mod index_file;
mod restore;
mod save;

use raftvec_snapshot::{Error, FileRef, Repository};
pub(crate) use restore::restore_state;
pub use save::CapturedSnapshot;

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
