//! Inspects the deduplication table from outside the log.

use raftvec_api::limits::CLIENT_ID_BYTES;
use raftvec_api::{Result, WriteId};

use super::Shard;
use crate::deduplication::ClientRecords;
use crate::placement::Placements;
use crate::tenant::TenantTable;

impl Shard {
    /// Returns, without blocking, whether writes need [`Self::check_record_quota`].
    pub fn needs_record_quota(&self) -> bool {
        self.config.spec.multi_tenant
            && self.get_client_count() as usize >= self.config.max_recorded_result_count / 2
    }

    /// Refuses a new client id of a tenant that has too many of the table's records.
    pub fn check_record_quota(&self, tenant: &str, write_id: &WriteId) -> Result<()> {
        let max_result_count = self.config.max_recorded_result_count;
        let state = self.state.read();
        state
            .deduplication
            .check_quota(tenant, write_id, max_result_count)
    }

    /// Returns the recorded writes at the last applied position.
    pub fn collect_recorded_writes(&self) -> RecordedWrites {
        let state = self.state.read();
        let (view, records) = (&state.view, state.deduplication.get_records());
        RecordedWrites::new(view.applied_index, records, &view.tenants, &view.placements)
    }
}

/// What identifies the writes in a deduplication table.
pub struct RecordedWrites {
    /// The log index of the table.
    pub applied_index: u64,
    /// Each recorded client id with its greatest sequence.
    pub client_sequences: Vec<([u8; CLIENT_ID_BYTES], u64)>,
    /// Each declared or moved tenant with the versions of its current and recently retired layouts.
    pub layout_versions: Vec<(String, u64)>,
}

impl RecordedWrites {
    pub(crate) fn new(
        applied_index: u64,
        records: &ClientRecords,
        tenants: &TenantTable,
        placements: &Placements,
    ) -> Self {
        let mut layout_versions = Vec::new();
        for (name, tenant) in tenants.iter() {
            let declaration = tenant.declaration.as_ref();
            layout_versions.extend(declaration.map(|layout| (name.to_owned(), layout.version)));
        }
        for (name, placement) in placements {
            let layouts =
                (placement.layout.iter()).flat_map(|layout| layout.previous.iter().chain([layout]));
            layout_versions.extend(layouts.map(|layout| (name.to_string(), layout.version)));
        }
        Self {
            applied_index,
            client_sequences: records.list_sequences(),
            layout_versions,
        }
    }
}
