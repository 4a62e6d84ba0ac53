//! Times loading and hashing a directory of files, then random reads of the loaded bytes.

use std::fs::File;
use std::hint::black_box;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Instant;

use memmap2::{Advice, Mmap, MmapMut};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

const FILE_COUNT: usize = 512;
const FILE_BYTES: usize = 4 << 20;
const VECTOR_BYTES: usize = 512;
const READ_COUNT: u32 = 1_000_000;

fn create_files(paths: &[PathBuf], write_bytes: usize) -> io::Result<()> {
    let content = Vec::from_iter((0..FILE_BYTES).map(|index| xxh3_64(&index.to_le_bytes()) as u8));
    for path in paths {
        let mut file = File::create(path)?;
        for chunk in content.chunks(write_bytes) {
            file.write_all(chunk)?;
        }
        file.sync_data()?;
    }
    Ok(())
}

fn evict_file(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    // SAFETY: the call takes no pointer, and the descriptor is open.
    unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    Ok(())
}

fn read_into_huge_pages(path: &Path) -> io::Result<Mmap> {
    let mut buffer = MmapMut::map_anon(FILE_BYTES)?;
    buffer.advise(Advice::HugePage)?;
    File::open(path)?.read_exact(&mut buffer)?;
    buffer.make_read_only()
}

fn map_file(path: &Path) -> io::Result<Mmap> {
    // SAFETY: nothing changes the files during a measurement.
    let mapping = unsafe { Mmap::map(&File::open(path)?)? };
    mapping.advise(Advice::HugePage)?;
    mapping.advise(Advice::PopulateRead)?;
    Ok(mapping)
}

fn map_and_lock_file(path: &Path) -> io::Result<Mmap> {
    let mapping = map_file(path)?;
    mapping.lock()?;
    Ok(mapping)
}

fn measure_loading(paths: &[PathBuf], load_file: fn(&Path) -> io::Result<Mmap>) -> io::Result<()> {
    let start = Instant::now();
    let files = paths.par_iter().map(|path| {
        let bytes = load_file(path)?;
        black_box(xxh3_64(&bytes));
        Ok(bytes)
    });
    let files = files.collect::<io::Result<Vec<_>>>()?;
    print!("load {:.0?}, ", start.elapsed());

    let start = Instant::now();
    let mut hash = 0;
    for step in 0..READ_COUNT {
        let vector_index = xxh3_64(&(hash ^ u64::from(step)).to_le_bytes()) as usize;
        let offset = vector_index / FILE_COUNT % (FILE_BYTES / VECTOR_BYTES) * VECTOR_BYTES;
        hash = xxh3_64(&files[vector_index % FILE_COUNT][offset..][..VECTOR_BYTES]);
    }
    black_box(hash);
    println!("dependent read {:.0?}", start.elapsed() / READ_COUNT);
    Ok(())
}

fn main() -> io::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let usage = "usage: file-loading DIRECTORY (create WRITE_BYTES | evict | read | map | lock)";
    let [directory, command, options @ ..] = &arguments[..] else {
        return Err(io::Error::other(usage));
    };
    let paths = (0..FILE_COUNT).map(|index| Path::new(directory).join(index.to_string()));
    let paths = Vec::from_iter(paths);
    match (command.as_str(), options) {
        ("create", [bytes]) => create_files(&paths, bytes.parse().map_err(io::Error::other)?),
        ("evict", []) => paths.iter().try_for_each(|path| evict_file(path)),
        ("read", []) => measure_loading(&paths, read_into_huge_pages),
        ("map", []) => measure_loading(&paths, map_file),
        ("lock", []) => measure_loading(&paths, map_and_lock_file),
        _ => Err(io::Error::other(usage)),
    }
}
