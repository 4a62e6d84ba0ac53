//! What a table has learned from its queries, which ends a root of format 7.
//!
//! Learning it again takes hundreds of scans, just when a returned replica is needed (journal 2161).

use serde::{Deserialize, Serialize};

use crate::audit::SavedAudit;
use crate::graph_economy::SavedCellCosts;
use crate::parse::{LoadResult, check_equal, take_value};
use crate::table::Table;

#[derive(Serialize, Deserialize)]
pub(super) struct QueryStatistics {
    audit: SavedAudit,
    cell_costs: SavedCellCosts,
    /// Their centers are not saved, because a purge would have to remove the share of deleted rows.
    pub has_regions: bool,
}

impl QueryStatistics {
    pub fn new(table: &Table) -> Self {
        Self {
            audit: table.audit.capture_classes(),
            cell_costs: table.graph_economy.capture_cell_costs(),
            has_regions: (table.region_detection.load().as_ref())
                .is_some_and(|detection| detection.regions.is_some()),
        }
    }

    /// Parses one value per table, or none if `bytes` is empty.
    pub fn parse_list(mut bytes: &[u8], table_count: usize) -> LoadResult<Vec<Self>> {
        if bytes.is_empty() {
            return Ok(Vec::new());
        }
        let list: Vec<Self> = take_value(&mut bytes)?;
        check_equal("query statistics count", list.len(), table_count)?;
        Ok(list)
    }

    /// `table` has had no query.
    pub fn restore_table(self, table: &Table) {
        table.audit.restore_classes(self.audit);
        table.graph_economy.restore_cell_costs(self.cell_costs);
    }
}
