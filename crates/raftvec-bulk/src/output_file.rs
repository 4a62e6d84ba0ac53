//! A file that gets its name only when it is complete.

use std::io::BufWriter;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

const BUFFER_BYTES: usize = 1 << 20;

/// Dropping it removes what was written.
pub(crate) struct OutputFile {
    pub writer: BufWriter<NamedTempFile>,
    path: PathBuf,
}

impl OutputFile {
    /// Fails if `path` exists.
    pub fn create(path: &Path) -> Result<Self> {
        ensure!(
            !path.exists(),
            "{path:?} already exists; remove it or choose another name"
        );
        let directory = path.parent().unwrap_or(path);
        let file = NamedTempFile::with_prefix_in("raftvec-export-", directory)
            .with_context(|| format!("cannot create {path:?}"))?;
        Ok(Self {
            writer: BufWriter::with_capacity(BUFFER_BYTES, file),
            path: path.to_owned(),
        })
    }

    pub fn finish(self) -> Result<()> {
        let persist = || {
            let file = self.writer.into_inner()?;
            file.as_file().sync_all()?;
            anyhow::Ok(file.persist_noclobber(&self.path).map(drop)?)
        };
        persist().with_context(|| format!("cannot write {:?}", self.path))
    }
}
