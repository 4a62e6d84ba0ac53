//! The page cache, and the memory of this process.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};
use rustix::process::{Resource, getrlimit, setrlimit};

/// Each mapped file keeps a descriptor open, and a large shard has thousands.
pub fn raise_file_limit() -> Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(setrlimit(Resource::Nofile, limit)?)
}

/// Drops the files of `directory` from the page cache. They must be synced and not mapped.
pub fn evict_files(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

/// Reads the files of `directory` with one thread for each core.
pub fn read_files(directory: &Path) -> Result<()> {
    fs::read_dir(directory)?.par_bridge().try_for_each_init(
        || vec![0; 1 << 20],
        |buffer, entry| {
            let mut file = File::open(entry?.path())?;
            while file.read(buffer)? > 0 {}
            Ok(())
        },
    )
}

/// Returns a `field` of `/proc/self/status`, such as `VmRSS:`.
pub fn read_memory_mebibytes(field: &'static str) -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let value = status.lines().find_map(|line| line.strip_prefix(field));
    let kibibytes: u64 = value
        .context(field)?
        .trim_end_matches("kB")
        .trim()
        .parse()?;
    Ok(kibibytes >> 10)
}
