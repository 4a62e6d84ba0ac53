//! Reading files into the page cache, without copying them.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::path::{Path, PathBuf};
use std::thread;

use parking_lot::Mutex;
use rustix::io::{Errno, ReadWriteFlags, preadv2};

/// A disk needs several outstanding reads for its throughput, however few cores the node has.
const PREFETCH_THREAD_COUNT: usize = 8;
/// One file in this many is checked to decide whether the cache is cold.
const SAMPLING_INTERVAL: usize = 32;

/// All restores of the process share the threads.
static PREFETCH_QUEUE: Mutex<PrefetchQueue> = Mutex::new(PrefetchQueue {
    paths: VecDeque::new(),
    thread_count: 0,
});

struct PrefetchQueue {
    paths: VecDeque<PathBuf>,
    thread_count: usize,
}

/// Page faults would read `file` into new huge pages, which in a virtual machine takes up to four
/// times as long as this (journal 041).
pub(super) fn fill_page_cache(file: &File) -> io::Result<()> {
    let sink = File::options().write(true).open("/dev/null")?;
    rustix::fs::sendfile(sink, file, Some(&mut 0), file.metadata()?.len() as usize)?;
    Ok(())
}

/// Reads `paths` in the background, unless most are cached: the threads would then only delay the
/// caller. Any error is left to the reader that needs the file.
pub(super) fn spawn_prefetch(paths: Vec<PathBuf>) {
    let sample = paths.iter().step_by(SAMPLING_INTERVAL);
    if 2 * sample.clone().filter(|path| is_uncached(path)).count() <= sample.len() {
        return;
    }
    let mut queue = PREFETCH_QUEUE.lock();
    queue.paths.extend(paths);
    while queue.thread_count < PREFETCH_THREAD_COUNT.min(queue.paths.len()) {
        let files = std::iter::from_fn(take_queued_path).flat_map(File::open);
        let builder = thread::Builder::new().name("file-prefetch".into());
        if (builder.spawn(|| files.for_each(|file| _ = fill_page_cache(&file)))).is_err() {
            return;
        }
        queue.thread_count += 1;
    }
}

/// Returns `None` if the calling thread must exit.
fn take_queued_path() -> Option<PathBuf> {
    let mut queue = PREFETCH_QUEUE.lock();
    let path = queue.paths.pop_front();
    queue.thread_count -= usize::from(path.is_none());
    path
}

/// Returns whether reading the file's first byte would wait for the disk.
fn is_uncached(path: &Path) -> bool {
    File::open(path).is_ok_and(|file| {
        let flags = ReadWriteFlags::NOWAIT;
        preadv2(file, &mut [IoSliceMut::new(&mut [0])], 0, flags) == Err(Errno::AGAIN)
    })
}
