//! Recovery of a repository from its directory.

use std::path::Path;
use std::sync::Arc;

use super::file_name::{FileName, is_temporary_name};
use super::{Repository, Role, Shared, Snapshot};
use crate::error::WithPath;
use crate::{Error, FileSystem, Manifest, Result};

impl Repository {
    /// Opens or creates the repository in `directory`, which no other `Repository` may use.
    ///
    /// Removes temporary files and damaged manifests. Data files are verified when they are read,
    /// not here. An intact manifest of another group or format version is an error, and is kept.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        cluster_id: u128,
        group_id: u64,
    ) -> Result<Self> {
        Self::open_with_role(Role::Replica, file_system, directory, cluster_id, group_id)
    }

    pub(super) fn open_with_role(
        role: Role,
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        cluster_id: u128,
        group_id: u64,
    ) -> Result<Self> {
        file_system
            .create_directories(directory)
            .with_path(directory)?;
        let repository = Self {
            shared: Arc::new(Shared {
                role,
                file_system,
                directory: directory.to_owned(),
                cluster_id,
                group_id,
                temporary_file_count: Default::default(),
                directory_lock: Default::default(),
                state: Default::default(),
            }),
        };
        // A killed process may have renamed a manifest without syncing the directory. The caller
        // trims the log up to the snapshots that it finds, so they must be durable.
        repository.sync_directory()?;
        for name in repository.list_directory()? {
            repository.recover_entry(&name)?;
        }
        Ok(repository)
    }

    fn recover_entry(&self, name: &str) -> Result<()> {
        match FileName::parse(name) {
            Some(FileName::Data(file)) => {
                self.lock_state().files.insert(file);
            }
            _ if self.shared.role == Role::Backup => {}
            Some(FileName::Manifest(id)) => {
                if let Some(snapshot) = self.recover_manifest(FileName::Manifest(id))? {
                    self.lock_state().snapshots.insert(id, snapshot);
                }
            }
            Some(FileName::Download) => {
                let download = self.recover_manifest(FileName::Download)?;
                self.lock_state().download = download;
            }
            None if is_temporary_name(name) => {
                let path = self.shared.directory.join(name);
                self.file_system().remove_file(&path).with_path(&path)?;
            }
            Some(FileName::Partial(_)) | None => {}
        }
        Ok(())
    }

    fn recover_manifest(&self, name: FileName) -> Result<Option<Snapshot>> {
        let result = self.read_manifest(name).and_then(|manifest| {
            manifest
                .map(|manifest| self.accept_manifest(name, manifest))
                .transpose()
        });
        match result {
            Err(error @ Error::Damaged { .. }) => {
                tracing::warn!(%name, %error, "removing a damaged snapshot manifest");
                self.remove_file(name)?;
                self.lock_state().manifest_damage.push(error.to_string());
                Ok(None)
            }
            other => other,
        }
    }

    fn accept_manifest(&self, name: FileName, manifest: Manifest) -> Result<Snapshot> {
        let index = manifest.last_applied_index;
        if matches!(name, FileName::Manifest(id) if id.last_applied_index != index) {
            let reason = format!("last_applied_index={index} differs from the file name");
            return Err(Error::damaged(&self.get_path(name), reason));
        }
        self.pin_manifest(manifest)
    }
}
