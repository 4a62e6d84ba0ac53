//! The operating system's file system.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{self, Path, PathBuf};
use std::sync::Once;

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use raftvec_priority::yield_if_due;
use rustix::fs::fadvise;
use rustix::process::{Resource, getrlimit};

use super::mapping::map_file;
use super::page_cache::spawn_prefetch;
use super::{FileSystem, HUGE_PAGE_BYTES, ReadableFile, WritableFile};

/// A smaller file is not worth a file descriptor and a lease.
const MIN_MAPPED_BYTES: usize = 128 << 10;

/// Copying this much takes about 100 µs.
const BYTES_PER_YIELD: usize = 256 << 10;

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

    fn open_for_reading(&self, path: &Path) -> io::Result<Box<dyn ReadableFile>> {
        let file = OsFile::open_for_random_reads(path)?;
        // A new descriptor is the lowest free one, so this leaves half of them for sockets.
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        if file.0.as_raw_fd() as u64 > descriptor_limit / 2 {
            return Ok(Box::new(ClosedFile(path.to_owned())));
        }
        Ok(Box::new(file))
    }

    fn read_at(&self, path: &Path, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        yield_if_due();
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

    fn read_file(&self, path: &Path) -> io::Result<Bytes> {
        if fs::metadata(path)?.len() as usize >= MIN_MAPPED_BYTES {
            static FALLBACK_WARNING: Once = Once::new();
            match map_file(path) {
                Ok(bytes) => return Ok(bytes),
                Err(error) => FALLBACK_WARNING.call_once(|| {
                    tracing::warn!(?path, %error, "copying files that cannot be mapped safely; recovery is slower");
                }),
            }
        }
        let mut file = File::open(path)?;
        let length = file.metadata()?.len() as usize;
        // Linux aligns a mapping for huge pages only if its length is a multiple of their size.
        // Resource limits count that whole length, so a file without a huge page is not padded.
        let mut buffer = MmapMut::map_anon(match length {
            ..HUGE_PAGE_BYTES => length.max(1),
            _ => length.next_multiple_of(HUGE_PAGE_BYTES),
        })?;
        // A partly used huge page would be resident as a whole. The advice fails only where the
        // kernel has no transparent huge pages.
        _ = buffer.advise(Advice::NoHugePage);
        _ = buffer.advise_range(Advice::HugePage, 0, length - length % HUGE_PAGE_BYTES);
        for part in buffer[..length].chunks_mut(BYTES_PER_YIELD) {
            yield_if_due();
            file.read_exact(part)?;
        }
        Ok(Bytes::from_owner(buffer).slice(..length))
    }

    fn prefetch_files(&self, paths: Vec<PathBuf>) {
        spawn_prefetch(paths);
    }

    fn evict_file(&self, path: &Path) {
        if let Ok(file) = File::open(path) {
            _ = fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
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

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

struct OsFile(File);

impl OsFile {
    fn open_for_random_reads(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        _ = fadvise(&file, 0, None, rustix::fs::Advice::Random);
        Ok(Self(file))
    }
}

impl ReadableFile for OsFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn prefetch_range(&self, offset: u64, length: usize) {
        let length = NonZeroU64::new(length.max(1) as u64);
        _ = fadvise(&self.0, offset, length, rustix::fs::Advice::WillNeed);
    }
}

/// A file that is opened for each read, because descriptors are scarce.
struct ClosedFile(PathBuf);

impl ReadableFile for ClosedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        OsFile::open_for_random_reads(&self.0)?.read_exact_at(buffer, offset)
    }

    fn prefetch_range(&self, offset: u64, length: usize) {
        if let Ok(file) = OsFile::open_for_random_reads(&self.0) {
            file.prefetch_range(offset, length);
        }
    }
}

impl WritableFile for OsFile {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        yield_if_due();
        self.0.write_all_at(data, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync_data()
    }
}
