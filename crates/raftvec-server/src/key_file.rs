//! Loads `--api-key-file`, and again whenever it changes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use raftvec_auth::KeyStore;

use crate::read_credential_file;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Loads the keys in `path`. A thread keeps them current until the store is dropped.
pub fn watch_key_file(path: &Path) -> anyhow::Result<Arc<KeyStore>> {
    let keys = Arc::new(KeyStore::default());
    let mut file = KeyFile {
        path: path.to_owned(),
        last_read: None,
    };
    file.load_if_changed(&keys)?;
    let weak_keys = Arc::downgrade(&keys);
    let poll_file = move || {
        while let Some(keys) = weak_keys.upgrade() {
            match file.load_if_changed(&keys) {
                Ok(true) => tracing::info!(path = ?file.path, "reloaded the API keys"),
                Ok(false) => {}
                Err(error) => tracing::error!(
                    error = format!("{error:#}"),
                    "the previous API keys remain in use"
                ),
            }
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
    /// The text, or the error message, so that each failure is reported once.
    last_read: Option<Result<String, String>>,
}

impl KeyFile {
    /// Returns whether it replaced the keys.
    fn load_if_changed(&mut self, keys: &KeyStore) -> anyhow::Result<bool> {
        let read = read_credential_file(&self.path).map_err(|error| format!("{error:#}"));
        if self.last_read.as_ref() == Some(&read) {
            return Ok(false);
        }
        self.last_read = Some(read.clone());
        keys.replace_keys(&read.map_err(anyhow::Error::msg)?)
            .with_context(|| format!("--api-key-file {:?}", self.path))?;
        Ok(true)
    }
}
