//! Reading files into the page cache, without copying them.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use rustix::io::{Errno, ReadWriteFlags, preadv2};

/// A disk needs several outstanding reads for its throughput, however few cores the node has.
const PREFETCH_THREAD_COUNT: usize = 8;

/// Page faults would read `file` into new huge pages, which in a virtual machine takes up to four
/// times as long as this (journal 041).
pub(super) fn fill_page_cache(file: &File) -> io::Result<()> {
    let sink = File::options().write(true).open("/dev/null")?;
    rustix::fs::sendfile(sink, file, Some(&mut 0), file.metadata()?.len() as usize)?;
    Ok(())
}

/// Reads `paths` in the background. Any error is left to the reader that needs the file.
pub(super) fn spawn_prefetch(paths: Vec<PathBuf>) {
    let queue = Arc::new(Mutex::new(paths.into_iter()));
    for _ in 0..PREFETCH_THREAD_COUNT {
        let queue = queue.clone();
        let paths = std::iter::from_fn(move || queue.lock().next());
        let builder = thread::Builder::new().name("file-prefetch".into());
        _ = builder.spawn(|| paths.for_each(|path| _ = prefetch_file(&path)));
    }
}

/// Assumes that a file is cached if its first byte is.
fn prefetch_file(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    match preadv2(
        &file,
        &mut [IoSliceMut::new(&mut [0])],
        0,
        ReadWriteFlags::NOWAIT,
    ) {
        Err(Errno::AGAIN) => fill_page_cache(&file),
        _ => Ok(()),
    }
}
