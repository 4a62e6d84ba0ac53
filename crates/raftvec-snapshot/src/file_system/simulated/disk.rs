//! The model of a disk: what a process sees, and what would survive a power loss.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Unit in which unsynced writes survive or are lost.
const SECTOR_BYTES: usize = 512;

pub(super) type InodeId = u64;

#[derive(Clone, Default)]
pub(super) struct Inode {
    pub visible: Vec<u8>,
    pub durable: Vec<u8>,
    /// Ranges of `visible` that the next sync writes.
    pub dirty_ranges: Vec<Range<usize>>,
    /// Every sync fails.
    pub is_unwritable: bool,
}

impl Inode {
    pub fn write_at(&mut self, offset: usize, data: &[u8]) {
        if !data.is_empty() {
            copy_at(&mut self.visible, offset, data);
            self.dirty_ranges.push(offset..offset + data.len());
        }
    }

    /// Makes each dirty sector durable if `is_written` returns true, and marks all as clean.
    pub fn write_back(&mut self, mut is_written: impl FnMut() -> bool) {
        for range in self.dirty_ranges.drain(..) {
            let range_end = range.end.min(self.visible.len());
            let mut start = range.start;
            while start < range_end {
                let end = (start + 1).next_multiple_of(SECTOR_BYTES).min(range_end);
                if is_written() {
                    copy_at(&mut self.durable, start, &self.visible[start..end]);
                }
                start = end;
            }
        }
    }
}

fn copy_at(target: &mut Vec<u8>, offset: usize, data: &[u8]) {
    let end = offset + data.len();
    target.resize(end.max(target.len()), 0);
    target[offset..end].copy_from_slice(data);
}

/// An atomic update of directory entries: a creation, a removal, or both for a rename.
#[derive(Clone)]
struct EntryChange {
    removed: Option<PathBuf>,
    added: Option<(PathBuf, InodeId)>,
}

impl EntryChange {
    fn apply_to(&self, entries: &mut BTreeMap<PathBuf, InodeId>) {
        if let Some(path) = &self.removed {
            entries.remove(path);
        }
        entries.extend(self.added.clone());
    }
}

/// The files of one directory, keyed by their full path.
#[derive(Clone, Default)]
struct Directory {
    visible: BTreeMap<PathBuf, InodeId>,
    durable: BTreeMap<PathBuf, InodeId>,
    unsynced_changes: Vec<EntryChange>,
    /// Includes removed files, until their removal is durable.
    inodes: BTreeMap<InodeId, Inode>,
}

impl Directory {
    fn change_entries(&mut self, removed: Option<&Path>, added: Option<(&Path, InodeId)>) {
        let change = EntryChange {
            removed: removed.map(Path::to_owned),
            added: added.map(|(path, inode_id)| (path.to_owned(), inode_id)),
        };
        change.apply_to(&mut self.visible);
        self.unsynced_changes.push(change);
    }

    /// Makes each unsynced change durable if `is_written` returns true, and reverts the others.
    fn write_back(&mut self, mut is_written: impl FnMut() -> bool) {
        for change in self.unsynced_changes.drain(..) {
            if is_written() {
                change.apply_to(&mut self.durable);
            }
        }
        self.visible = self.durable.clone();
        let linked_ids: BTreeSet<_> = self.durable.values().collect();
        self.inodes
            .retain(|inode_id, _| linked_ids.contains(inode_id));
    }
}

#[derive(Clone, Default)]
pub(super) struct Disk {
    directories: BTreeMap<PathBuf, Directory>,
    last_inode_id: InodeId,
}

impl Disk {
    pub fn create_directories(&mut self, path: &Path) {
        for ancestor in path.ancestors() {
            self.directories.entry(ancestor.to_owned()).or_default();
        }
    }

    pub fn list_directory(&mut self, path: &Path) -> io::Result<Vec<String>> {
        let files: Vec<_> = self.get_directory(path)?.visible.keys().cloned().collect();
        let subdirectories = self
            .directories
            .keys()
            .filter(|other| other.parent() == Some(path));
        let mut names: Vec<_> = subdirectories
            .chain(&files)
            .filter_map(|path| Some(path.file_name()?.to_string_lossy().into_owned()))
            .collect();
        names.sort_unstable();
        Ok(names)
    }

    pub fn remove_directory(&mut self, path: &Path) {
        self.directories.retain(|other, _| !other.starts_with(path));
    }

    pub fn sync_directory(&mut self, path: &Path) -> io::Result<()> {
        self.get_directory(path)?.write_back(|| true);
        Ok(())
    }

    pub fn open_or_create(&mut self, path: &Path) -> io::Result<InodeId> {
        self.last_inode_id += 1;
        let new_id = self.last_inode_id;
        let directory = self.get_parent(path)?;
        if let Some(&inode_id) = directory.visible.get(path) {
            return Ok(inode_id);
        }
        directory.inodes.insert(new_id, Inode::default());
        directory.change_entries(None, Some((path, new_id)));
        Ok(new_id)
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        if from.parent() != to.parent() {
            return Err(io::ErrorKind::CrossesDevices.into());
        }
        let inode_id = self.get_inode_id(from)?;
        self.get_parent(from)?
            .change_entries(Some(from), Some((to, inode_id)));
        Ok(())
    }

    pub fn remove_file(&mut self, path: &Path) {
        if let Ok(directory) = self.get_parent(path)
            && directory.visible.contains_key(path)
        {
            directory.change_entries(Some(path), None);
        }
    }

    pub fn get_file(&mut self, path: &Path) -> io::Result<&mut Inode> {
        let inode_id = self.get_inode_id(path)?;
        Ok(self
            .get_open_file(path, inode_id)
            .ok_or(io::ErrorKind::NotFound)?)
    }

    /// Returns the inode that was opened at `path`, unless it has been durably removed.
    pub fn get_open_file(&mut self, path: &Path, inode_id: InodeId) -> Option<&mut Inode> {
        self.get_parent(path).ok()?.inodes.get_mut(&inode_id)
    }

    /// Iterates over the path and length of every visible file.
    pub fn iter_files(&self) -> impl Iterator<Item = (&PathBuf, u64)> {
        self.directories.values().flat_map(|directory| {
            let entries = directory.visible.iter();
            entries.map(|(path, inode_id)| (path, directory.inodes[inode_id].visible.len() as u64))
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.iter_files().map(|(_, length)| length).sum()
    }

    /// Keeps each unsynced sector and directory change only if `is_written` returns true.
    pub fn lose_power(&mut self, mut is_written: impl FnMut() -> bool) {
        for directory in self.directories.values_mut() {
            directory.write_back(&mut is_written);
            for inode in directory.inodes.values_mut() {
                inode.write_back(&mut is_written);
                inode.visible.clone_from(&inode.durable);
            }
        }
    }

    fn get_inode_id(&mut self, path: &Path) -> io::Result<InodeId> {
        Ok(*self
            .get_parent(path)?
            .visible
            .get(path)
            .ok_or(io::ErrorKind::NotFound)?)
    }

    fn get_directory(&mut self, path: &Path) -> io::Result<&mut Directory> {
        Ok(self
            .directories
            .get_mut(path)
            .ok_or(io::ErrorKind::NotFound)?)
    }

    fn get_parent(&mut self, path: &Path) -> io::Result<&mut Directory> {
        self.get_directory(path.parent().ok_or(io::ErrorKind::NotFound)?)
    }
}
