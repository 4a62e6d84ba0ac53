//! Loaded bytes on the real file system are isolated from their file. Where files cannot be mapped
//! safely, the same tests cover the copies.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use raftvec_snapshot::{FileSystem, OsFileSystem};
use tempfile::{NamedTempFile, TempPath};

use crate::fixture::generate_content;

/// More than a huge page, and small enough for the usual `RLIMIT_MEMLOCK` of 8 MiB.
const FILE_BYTES: usize = (2 << 20) + 5_000;

fn create_file() -> (TempPath, Vec<u8>) {
    let path = NamedTempFile::new().unwrap().into_temp_path();
    let content = generate_content(1, FILE_BYTES);
    fs::write(&path, &content).unwrap();
    (path, content)
}

fn open_for_writing(path: &Path) -> File {
    File::options().write(true).open(path).unwrap()
}

#[test]
fn concurrent_reads_never_see_an_overwrite_or_a_truncation() {
    let damages: [fn(&Path); 3] = [
        |path| {
            open_for_writing(path)
                .write_all_at(&[0; 512], 70_000)
                .unwrap()
        },
        |path| open_for_writing(path).set_len(100).unwrap(),
        |path| fs::write(path, b"replaced").unwrap(),
    ];
    for damage_file in damages.repeat(5) {
        let (path, expected) = create_file();
        let bytes = OsFileSystem.read_file(&path).unwrap();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| damage_file(&path));
            while !writer.is_finished() {
                assert!(bytes == expected);
            }
        });
        assert!(bytes == expected);
        assert!(OsFileSystem.read_file(&path).unwrap() != expected);
    }
}

#[test]
fn file_that_is_already_open_for_writing_is_copied() {
    let (path, expected) = create_file();
    let writer = open_for_writing(&path);
    let bytes = OsFileSystem.read_file(&path).unwrap();
    writer.set_len(0).unwrap();
    assert!(bytes == expected);
}

#[test]
fn file_is_unmapped_in_the_background_while_its_bytes_are_in_use() {
    let (path, expected) = create_file();
    let bytes = OsFileSystem.read_file(&path).unwrap();
    let name = path.file_name().unwrap().to_str().unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while fs::read_to_string("/proc/self/maps")
        .unwrap()
        .contains(name)
    {
        assert!(Instant::now() < deadline, "{path:?} is still mapped");
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(bytes == expected);
}

#[test]
fn evicted_file_is_intact_while_it_and_a_missing_one_are_prefetched() {
    let (path, expected) = create_file();
    File::open(&path).unwrap().sync_all().unwrap();
    OsFileSystem.evict_file(&path);
    OsFileSystem.prefetch_files(vec![path.with_extension("missing"), path.to_path_buf()]);
    assert!(OsFileSystem.read_file(&path).unwrap() == expected);
}

#[test]
fn file_is_intact_after_random_reads_have_cached_parts_of_it() {
    let (path, expected) = create_file();
    File::open(&path).unwrap().sync_all().unwrap();
    OsFileSystem.evict_file(&path);
    let reader = OsFileSystem.open_for_reading(&path).unwrap();
    for offset in (0..FILE_BYTES as u64).step_by(100_000) {
        reader.read_exact_at(&mut [0; 100], offset).unwrap();
    }
    assert!(OsFileSystem.read_file(&path).unwrap() == expected);
}
