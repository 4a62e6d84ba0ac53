//! The operating system's file system.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::{self, Path};

use bytes::Bytes;
use memmap2::Mmap;

use super::{FileSystem, WritableFile};

/// [`FileSystem`] on real disks.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

impl FileSystem for OsFileSystem {
    fn create_directories(&self, path: &Path) -> io::Result<()> {
        let path = path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&path)?;
        for (depth, parent) in path.ancestors().skip(1).enumerate() {
            // A killed process may have created an existing ancestor without syncing it. Errors
            // are ignored there, because it may instead be unreadable or on a read-only volume.
            let result = self.sync_directory(parent);
            if depth < missing_count {
                result?;
            }
        }
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        let path = path::absolute(path)?;
        ignore_not_found(fs::remove_dir_all(&path))?;
        ignore_not_found(self.sync_directory(path.parent().unwrap_or(&path)))
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        // The parent of a bare file name is the empty path.
        File::open(Path::new(".").join(path))?.sync_all()
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        Ok(Box::new(OsFile(file)))
    }

    fn read_at(&self, path: &Path, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut file = File::open(path)?;
        let length = file
            .metadata()?
            .len()
            .saturating_sub(offset)
            .min(length as u64);
        let mut bytes = Vec::with_capacity(length as usize);
        file.seek(io::SeekFrom::Start(offset))?;
        file.take(length).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn map_file(&self, path: &Path) -> io::Result<Bytes> {
        let file = File::open(path)?;
        // SAFETY: The trait requires that the content of a mapped file is not changed, it has no
        // truncation, and the data directory belongs to this process alone. Rename and removal do
        // not affect a mapping.
        let mapping = unsafe { Mmap::map(&file)? };
        #[cfg(target_os = "linux")]
        populate_mapping(&mapping)?;
        Ok(Bytes::from_owner(mapping))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        ignore_not_found(fs::remove_file(path))
    }

    fn get_available_space(&self, path: &Path) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

/// Reads all pages in parallel, so that an unreadable sector is an `EIO` here instead of a
/// `SIGBUS` at the first access.
#[cfg(target_os = "linux")]
fn populate_mapping(mapping: &Mmap) -> io::Result<()> {
    use rayon::prelude::*;
    use rustix::io::Errno;

    const RANGE_BYTES: usize = 32 << 20;

    (0..mapping.len())
        .into_par_iter()
        .step_by(RANGE_BYTES)
        .try_for_each(|offset| {
            let length = RANGE_BYTES.min(mapping.len() - offset);
            mapping
                .advise_range(memmap2::Advice::PopulateRead, offset, length)
                .or_else(|error| match Errno::from_io_error(&error) {
                    // Kernels before 5.14 lack this advice and read each page on access.
                    Some(Errno::INVAL) => Ok(()),
                    Some(Errno::FAULT) => Err(Errno::IO.into()),
                    _ => Err(error),
                })
        })
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

struct OsFile(File);

impl WritableFile for OsFile {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write_all_at(data, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync_data()
    }
}
