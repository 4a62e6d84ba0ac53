//! The data files of a backup directory, which may be the last copy of their content.

use std::path::Path;
use std::sync::Arc;

use super::file_name::FileName;
use super::{Repository, Role};
use crate::error::WithPath;
use crate::{FileRef, FileSystem, Result};

impl Repository {
    /// Opens or creates a directory of data files whose manifests are stored elsewhere. Neither
    /// this nor a failed read renames or removes a file.
    pub fn open_backup(file_system: Arc<dyn FileSystem>, directory: &Path) -> Result<Self> {
        Self::open_with_role(Role::Backup, file_system, directory, 0, 0)
    }

    /// Completes a missing `file` if its partial copy verifies, and otherwise changes nothing.
    /// Release 0.2.0 quarantined an intact file after one failed read.
    pub fn recover_quarantined_file(&self, file: &FileRef) -> Result<()> {
        let path = self.get_path(FileName::Partial(*file));
        if self.has_file(file) || self.verify_copy(&path, file).is_err() {
            return Ok(());
        }
        let output = self.file_system().open_for_writing(&path);
        output
            .and_then(|mut output| output.sync())
            .with_path(&path)?;
        let _directory = self.lock_directory();
        self.commit_file(&path, &self.pin_file(*file))
    }
}

/// Returns the name of `file` in a repository's directory.
pub fn format_data_file_name(file: FileRef) -> String {
    FileName::Data(file).to_string()
}

/// Reverses [`format_data_file_name`].
pub fn parse_data_file_name(name: &str) -> Option<FileRef> {
    match FileName::parse(name)? {
        FileName::Data(file) => Some(file),
        _ => None,
    }
}
