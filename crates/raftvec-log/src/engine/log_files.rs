//! The names of raft-engine's files.

use std::path::Path;
use std::{fs, io};

use raft_engine::internals::{FileId, FileNameExt};

/// raft-engine slices every name at this offset, and parses the prefix as the file's number.
const NUMBER_WIDTH: usize = 16;

/// Returns the log files in `directory`, oldest first. Fails for another file on whose name
/// raft-engine would panic, or which it would take for a log file.
pub(super) fn list_log_files(directory: &Path) -> io::Result<Vec<FileId>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let create_error = || {
            let path = entry.path();
            io::Error::other(format!("{path:?} is not a log file; move it elsewhere"))
        };
        let name = (entry.file_name().into_string().ok())
            .filter(|name| name.is_char_boundary(NUMBER_WIDTH.min(name.len())))
            .ok_or_else(create_error)?;
        match FileId::parse_file_name(&name) {
            Some(file) if file.build_file_name() != name => return Err(create_error()),
            file => files.extend(file),
        }
    }
    files.sort_by_key(|file| file.seq);
    Ok(files)
}
