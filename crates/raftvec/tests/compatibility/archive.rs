//! Packs and unpacks the archives.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::contents::Contents;

pub const ARCHIVE_DIRECTORY: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/compatibility/data_directories"
);
const EXPECTED_FILE: &str = "expected.json";

/// `directory` must contain `data/`.
pub fn pack_archive(path: &Path, directory: &Path, expected: &Contents) -> Result<()> {
    fs::write(directory.join(EXPECTED_FILE), serde_json::to_vec(expected)?)?;
    pack_files(path, directory, &["data", EXPECTED_FILE])
}

pub fn pack_files(path: &Path, directory: &Path, names: &[&str]) -> Result<()> {
    let arguments = [&["--create", "--owner=0", "--group=0"], names].concat();
    run_tar(path, directory, &arguments)
}

pub fn unpack_archive(path: &Path) -> Result<(TempDir, Contents)> {
    let directory = extract_archive(path)?;
    let expected = serde_json::from_slice(&fs::read(directory.path().join(EXPECTED_FILE))?)?;
    Ok((directory, expected))
}

pub fn extract_archive(path: &Path) -> Result<TempDir> {
    let directory = tempfile::tempdir()?;
    run_tar(path, directory.path(), &["--extract", "--touch"])?;
    Ok(directory)
}

fn run_tar(path: &Path, directory: &Path, arguments: &[&str]) -> Result<()> {
    let status = Command::new("tar")
        .current_dir(directory)
        .args(["--gzip", "--file"])
        .arg(path)
        .args(arguments)
        .status()?;
    ensure!(status.success(), "tar {arguments:?} ended with {status}");
    Ok(())
}
