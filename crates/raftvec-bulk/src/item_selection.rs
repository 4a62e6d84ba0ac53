//! The list of `restore-items --only`.

use std::collections::HashMap;
use std::fs::File;
use std::path::Path;

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use raftvec_api::{Item, ItemId};

use crate::json_lines::JsonLinesReader;

const READ_ROW_COUNT: usize = 2_048;

pub(crate) struct ItemSelection {
    /// The version of each listed id, which is 0 for a deleted item. A bare id has none.
    versions: HashMap<Option<ItemId>, Option<u64>>,
    /// With `--undelete`: the marker of the listed deleted items, if there are any.
    pub marker_id: Option<u64>,
}

impl ItemSelection {
    pub fn read(
        path: &Path,
        tenant: &str,
        should_undelete: bool,
        should_overwrite: bool,
    ) -> Result<Self> {
        let mut reader = JsonLinesReader::new(File::open(path)?, &ProgressBar::hidden())?;
        let mut selection = Self {
            versions: HashMap::new(),
            marker_id: None,
        };
        loop {
            let rows = reader.read_rows(READ_ROW_COUNT, usize::MAX)?;
            if rows.is_empty() {
                return Ok(selection);
            }
            for row in rows {
                let position = row.position;
                ensure!(
                    row.tenant.is_empty() || row.tenant == tenant,
                    "{position}: field tenant is {:?}, but --tenant is {tenant:?}",
                    row.tenant
                );
                let is_bare = row.item.version == 0 && row.marker_id == 0;
                ensure!(
                    !is_bare || !should_undelete && !should_overwrite,
                    "{position}: field {} is missing, so a later change of the item would go \
                     unnoticed; make a list from this file with --only and --list, and review it",
                    if should_undelete { "marker" } else { "version" }
                );
                if should_undelete && row.item.version == 0 {
                    let marker_id = *selection.marker_id.get_or_insert(row.marker_id);
                    ensure!(
                        row.marker_id == marker_id,
                        "{position}: field marker is {}, but earlier lines have {marker_id}; use one \
                         list at a time",
                        row.marker_id
                    );
                }
                (selection.versions).insert(row.item.id, (!is_bare).then_some(row.item.version));
            }
        }
    }

    /// Returns whether the list has the id of `item`, and no other version.
    pub fn contains_item(&self, item: &Item) -> bool {
        (self.versions.get(&item.id))
            .is_some_and(|listed| listed.is_none_or(|version| version == item.version))
    }
}
