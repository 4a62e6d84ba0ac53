//! Loads `--api-key-file`, and again whenever it changes.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use raftvec_auth::{KeySet, KeyStore};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The text of the file, or the reason why the node cannot read it.
type FileContents = Result<String, ErrorKind>;

/// The inode number, and the time of its last change in seconds and nanoseconds.
type FileVersion = (u64, i64, i64);

/// Loads the keys in `path`. A thread keeps them current until the store is dropped.
pub fn watch_key_file(path: &Path) -> anyhow::Result<Arc<KeyStore>> {
    let (loaded_version, contents) = (read_version(path), read_contents(path));
    let key_set = parse_contents(&contents);
    ensure!(
        !key_set.is_empty(),
        "--api-key-file {path:?}: {}",
        key_set.errors.join("; ")
    );
    let keys = Arc::new(KeyStore::default());
    install_keys(path, &keys, key_set);
    let mut file = KeyFile {
        path: path.to_owned(),
        loaded_version,
        loaded_contents: contents.clone(),
        previous_contents: contents,
    };
    let weak_keys = Arc::downgrade(&keys);
    let poll_file = move || {
        while let Some(keys) = weak_keys.upgrade() {
            file.load_if_changed(&keys);
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    std::thread::Builder::new()
        .name("key-file".to_owned())
        .spawn(poll_file)?;
    Ok(keys)
}

struct KeyFile {
    path: PathBuf,
    loaded_contents: FileContents,
    /// The last version of the file that had `loaded_contents`.
    loaded_version: Option<FileVersion>,
    /// The result of the previous poll.
    previous_contents: FileContents,
}

impl KeyFile {
    /// Loads only what two consecutive polls have read, so that a file that an editor is still
    /// writing revokes nothing.
    fn load_if_changed(&mut self, keys: &KeyStore) {
        let (version, contents) = (read_version(&self.path), read_contents(&self.path));
        // A lack of file descriptors must not revoke the keys of an unchanged file.
        if contents.is_err() && version.is_some() && version == self.loaded_version {
            return;
        }
        if contents == self.previous_contents && contents != self.loaded_contents {
            install_keys(&self.path, keys, parse_contents(&contents));
            tracing::info!(path = ?self.path, "reloaded the API keys");
            self.loaded_contents = contents.clone();
        }
        if contents == self.loaded_contents {
            self.loaded_version = version;
        }
        self.previous_contents = contents;
    }
}

/// Needs no file descriptor.
fn read_version(path: &Path) -> Option<FileVersion> {
    let metadata = path.metadata().ok()?;
    Some((metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
}

fn read_contents(path: &Path) -> FileContents {
    let bytes = std::fs::read(path).map_err(|error| error.kind())?;
    // Invalid UTF-8 makes only its own line invalid.
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn parse_contents(contents: &FileContents) -> KeySet {
    match contents {
        Ok(text) => KeySet::parse(text.trim_start_matches('\u{feff}')),
        Err(kind) => KeySet::from_error(format!("cannot read the file: {kind}")),
    }
}

fn install_keys(path: &Path, keys: &KeyStore, key_set: KeySet) {
    for error in &key_set.errors {
        tracing::error!(?path, error, "the API key file has an error");
    }
    keys.replace_keys(key_set);
}
