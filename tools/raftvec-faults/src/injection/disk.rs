//! Damages a node's data directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::prelude::*;
use walkdir::WalkDir;

const SECTOR_BYTES: usize = 4_096;

/// Damages one to three files and describes the damage. Each file extension is equally likely, so
/// that the many data files do not crowd out logs, manifests and the node's identity.
pub fn corrupt_files(directory: &Path, seed: u64) -> io::Result<Vec<String>> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut paths_by_extension = BTreeMap::<_, Vec<_>>::new();
    for entry in WalkDir::new(directory)
        .sort_by_file_name()
        .into_iter()
        .flatten()
    {
        if entry.file_type().is_file() {
            let extension = entry.path().extension().map(ToOwned::to_owned);
            paths_by_extension
                .entry(extension)
                .or_default()
                .push(entry.into_path());
        }
    }
    let mut descriptions = Vec::new();
    for _ in 0..rng.random_range(1..=3) {
        let paths = paths_by_extension.values().choose(&mut rng);
        if let Some(path) = paths.and_then(|paths| paths.choose(&mut rng)) {
            match corrupt_file(path, &mut rng) {
                // A running node may remove a file at any time.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => descriptions.extend(result?),
            }
        }
    }
    Ok(descriptions)
}

fn corrupt_file(path: &Path, rng: &mut StdRng) -> io::Result<Option<String>> {
    let file = File::options().write(true).open(path)?;
    let contents = fs::read(path)?;
    // Damage to the preallocated zeros at the end of a log file would only be overwritten.
    let Some(last_offset) = contents.iter().rposition(|&byte| byte != 0) else {
        return Ok(None);
    };
    let offset = if rng.random_bool(0.2) {
        0
    } else {
        rng.random_range(0..=last_offset)
    };
    let damage = match rng.random_range(0..3) {
        0 => {
            file.write_all_at(
                &[contents[offset] ^ (1 << rng.random_range(0..8))],
                offset as u64,
            )?;
            "flipped a bit of"
        }
        1 => {
            file.write_all_at(
                &vec![0; SECTOR_BYTES.min(contents.len() - offset)],
                offset as u64,
            )?;
            "zeroed a sector of"
        }
        _ => {
            file.set_len(offset as u64)?;
            "truncated"
        }
    };
    Ok(Some(format!(
        "{damage} {} at offset {offset} of {last_offset}",
        path.display()
    )))
}
