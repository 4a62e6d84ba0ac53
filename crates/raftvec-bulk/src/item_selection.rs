//! The list of `restore-items --only`, and the record of the deleted items that it has been used for.
//!
//! A deleted item has no version, so only that record keeps a repetition from undoing a later deletion.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use raftvec_api::{Item, ItemId};
use serde::{Deserialize, Serialize};

use crate::json_lines::JsonLinesReader;
use crate::row::JsonId;

const READ_ROW_COUNT: usize = 2_048;

/// One line of the record.
#[derive(Deserialize, Serialize)]
struct RecordLine {
    collection_uuid: String,
    tenant: String,
    ids: Vec<JsonId>,
}

pub(crate) struct ItemSelection {
    collection_uuid: String,
    tenant: String,
    /// The version of each listed id, which is 0 for a deleted item.
    versions: HashMap<Option<ItemId>, u64>,
    /// The ids that earlier runs have recorded for this collection and tenant.
    undeleted_ids: HashSet<Option<ItemId>>,
    /// `None` if the list is not a regular file.
    record_path: Option<PathBuf>,
}

impl ItemSelection {
    pub fn read(path: &Path, collection_uuid: &str, tenant: &str) -> Result<Self> {
        let versions = read_versions(path, tenant).with_context(|| format!("--only {path:?}"))?;
        let record_path = find_record_path(path);
        let mut undeleted_ids = HashSet::new();
        if let Some(path) = record_path.as_ref().filter(|path| path.exists()) {
            for line in read_record(path).with_context(|| format!("cannot read {path:?}"))? {
                if line.collection_uuid == collection_uuid && line.tenant == tenant {
                    let ids = line.ids.into_iter();
                    undeleted_ids.extend(ids.map(|id| Some(ItemId { kind: Some(id.0) })));
                }
            }
        }
        Ok(Self {
            collection_uuid: collection_uuid.to_owned(),
            tenant: tenant.to_owned(),
            versions,
            undeleted_ids,
            record_path,
        })
    }

    /// Returns whether the list has the id and the version of `item`.
    pub fn contains_item(&self, item: &Item) -> bool {
        self.versions.get(&item.id) == Some(&item.version)
    }

    /// Returns whether `item` is absent although an earlier run has inserted or found it.
    pub fn is_deleted_again(&self, item: &Item) -> bool {
        item.version == 0 && self.undeleted_ids.contains(&item.id)
    }

    /// Durably records those of `ids` that are listed as deleted. It must precede their insertion.
    pub fn record_undeletions(&self, mut ids: Vec<Option<ItemId>>) -> Result<()> {
        ids.retain(|id| self.versions.get(id) == Some(&0) && !self.undeleted_ids.contains(id));
        let Some(path) = self.record_path.as_ref().filter(|_| !ids.is_empty()) else {
            return Ok(());
        };
        let line = RecordLine {
            collection_uuid: self.collection_uuid.clone(),
            tenant: self.tenant.clone(),
            ids: ids
                .into_iter()
                .map(JsonId::from_message)
                .collect::<Result<_>>()?,
        };
        // The line break comes first, so that it ends a line that an earlier run has truncated.
        let text = format!("\n{}", serde_json::to_string(&line)?);
        let append_line = || {
            let mut file = (File::options().append(true).create(true).mode(0o600)).open(path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            File::open(path.parent().unwrap_or(path))?.sync_all()
        };
        append_line().with_context(|| format!("cannot write {path:?}"))
    }
}

/// Skips truncated lines, which a power loss may have padded with zeros. No insertion followed them.
fn read_record(path: &Path) -> Result<Vec<RecordLine>> {
    let mut lines = Vec::new();
    for text in fs::read(path)?.split(|byte| matches!(byte, b'\n' | 0)) {
        match serde_json::from_slice(text) {
            Err(error) if error.is_eof() => {}
            result => lines.push(result?),
        }
    }
    Ok(lines)
}

/// Removes the record of an earlier list that had the name of the new one at `list_path`.
pub(crate) fn remove_record(list_path: &Path) -> Result<()> {
    let Some(path) = find_record_path(list_path) else {
        return Ok(());
    };
    match fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {path:?}")),
    }
}

fn find_record_path(list_path: &Path) -> Option<PathBuf> {
    let path = list_path.canonicalize().ok()?;
    path.is_file()
        .then(|| path.with_added_extension("undeleted"))
}

fn read_versions(path: &Path, tenant: &str) -> Result<HashMap<Option<ItemId>, u64>> {
    let mut reader = JsonLinesReader::new(File::open(path)?, &ProgressBar::hidden())?;
    let mut versions = HashMap::new();
    loop {
        let rows = reader.read_rows(READ_ROW_COUNT, usize::MAX)?;
        if rows.is_empty() {
            return Ok(versions);
        }
        for row in rows {
            ensure!(
                row.tenant.is_empty() || row.tenant == tenant,
                "{}: field tenant is {:?}, but --tenant is {tenant:?}",
                row.position,
                row.tenant
            );
            versions.insert(row.item.id, row.item.version);
        }
    }
}
