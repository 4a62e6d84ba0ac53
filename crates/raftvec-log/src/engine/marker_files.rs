//! Markers as files on tmpfs.
//!
//! An update is one `pwrite` within one page of an open file, which `kill -9` cannot split.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::marker::Marker;
use crate::{GroupIdentity, LogError, Result};

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// A container may lack the first, and the clones of a virtual machine may share it.
const MACHINE_ID_PATHS: [&str; 2] = ["/etc/machine-id", "/proc/sys/kernel/hostname"];
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const EXTENSION: &str = "marker";
const FORMAT_VERSION: u8 = 1;
/// A file is a zero-padded body of this size, followed by its checksum.
const BODY_BYTES: usize = 120;
const FILE_BYTES: usize = BODY_BYTES + size_of::<u64>();

#[derive(Serialize, Deserialize)]
struct MarkerBody<'a> {
    format_version: u8,
    boot_id: &'a str,
    marker: Marker,
}

pub(super) struct MarkerDirectory {
    directory: PathBuf,
    boot_id: String,
    pub machine_id: u64,
    /// `None` once all markers are removed, so that no other thread recreates one. Files are created
    /// and removed only under this lock.
    open_files: Mutex<Option<BTreeMap<GroupIdentity, File>>>,
}

impl MarkerDirectory {
    pub fn open(directory: &Path) -> Result<Self> {
        let attach_path = LogError::attach_path(directory);
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory)
            .map_err(&attach_path)?;
        rustix::fs::access(directory, rustix::fs::Access::WRITE_OK)
            .map_err(|errno| attach_path(errno.into()))?;
        if !rustix::fs::statfs(directory).is_ok_and(|statistics| statistics.f_type == TMPFS_MAGIC) {
            tracing::warn!(
                ?directory,
                "the runtime directory is not on tmpfs; restoring it together with the data directory would hide the loss of acknowledged writes"
            );
        }
        let boot_id = fs::read_to_string(BOOT_ID_PATH)
            .map_err(LogError::attach_path(Path::new(BOOT_ID_PATH)))?;
        let absolute_path = std::path::absolute(directory).map_err(&attach_path)?;
        let mut machine_name = absolute_path.into_os_string().into_encoded_bytes();
        for path in MACHINE_ID_PATHS {
            machine_name.extend(fs::read(path).unwrap_or_default());
        }
        Ok(Self {
            directory: directory.to_owned(),
            machine_id: xxh3_64(&machine_name),
            boot_id,
            open_files: Mutex::new(Some(BTreeMap::new())),
        })
    }

    /// Returns the marker if it is intact and was written since the machine booted.
    pub fn read_marker(&self, identity: GroupIdentity) -> Option<Marker> {
        let contents = fs::read(self.get_path(identity)).ok()?;
        let (body_bytes, checksum) = contents.split_at_checked(BODY_BYTES)?;
        let body: MarkerBody = postcard::from_bytes(body_bytes).ok()?;
        let is_valid = checksum == xxh3_64(body_bytes).to_le_bytes()
            && body.format_version == FORMAT_VERSION
            && body.boot_id == self.boot_id
            && body.marker.identity == identity;
        is_valid.then_some(body.marker)
    }

    pub fn write_marker(&self, marker: Marker) -> io::Result<()> {
        let body = MarkerBody {
            format_version: FORMAT_VERSION,
            boot_id: &self.boot_id,
            marker,
        };
        let mut contents = [0; FILE_BYTES];
        let (body_bytes, checksum) = contents.split_at_mut(BODY_BYTES);
        postcard::to_slice(&body, body_bytes).map_err(io::Error::other)?;
        checksum.copy_from_slice(&xxh3_64(body_bytes).to_le_bytes());

        let mut open_files = self.open_files.lock();
        let Some(open_files) = open_files.as_mut() else {
            return Ok(());
        };
        let file = match open_files.entry(marker.identity) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let path = self.get_path(marker.identity);
                entry.insert(
                    File::options()
                        .write(true)
                        .create(true)
                        .truncate(false)
                        .open(path)?,
                )
            }
        };
        file.write_all_at(&contents, 0)
    }

    pub fn remove_marker(&self, identity: GroupIdentity) -> io::Result<()> {
        let mut open_files = self.open_files.lock();
        if let Some(open_files) = open_files.as_mut() {
            open_files.remove(&identity);
        }
        match fs::remove_file(self.get_path(identity)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    pub fn remove_all_markers(&self) -> io::Result<()> {
        let mut open_files = self.open_files.lock();
        *open_files = None;
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if path
                .extension()
                .is_some_and(|extension| extension == EXTENSION)
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn get_path(&self, identity: GroupIdentity) -> PathBuf {
        let GroupIdentity {
            cluster_id,
            node_id,
            group_id,
        } = identity;
        self.directory.join(format!(
            "{cluster_id:032x}-{node_id}-{group_id}.{EXTENSION}"
        ))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use super::*;
    use crate::record::Confirmation;

    #[test]
    fn removing_all_markers_is_complete_while_groups_are_removed() {
        let identities = Vec::from_iter((0..64).map(|group_id| GroupIdentity {
            cluster_id: 1,
            node_id: 1,
            group_id,
        }));
        let directory = tempfile::tempdir().unwrap();
        for _ in 0..50 {
            let markers = MarkerDirectory::open(directory.path()).unwrap();
            for &identity in &identities {
                let marker = Marker {
                    identity,
                    confirmation: Confirmation::Token(1),
                    batch_count: 1,
                    is_suspended: false,
                };
                markers.write_marker(marker).unwrap();
            }
            let barrier = Barrier::new(2);
            thread::scope(|scope| {
                scope.spawn(|| {
                    barrier.wait();
                    for &identity in identities.iter().step_by(2) {
                        markers.remove_marker(identity).unwrap();
                    }
                });
                barrier.wait();
                markers.remove_all_markers().unwrap();
            });
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
        }
    }
}
