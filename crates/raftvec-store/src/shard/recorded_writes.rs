//! Inspects the deduplication table from outside the log.

use raftvec_api::limits::CLIENT_ID_BYTES;
use raftvec_api::{Result, WriteId};

use super::Shard;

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

    /// Returns each recorded client id with its greatest sequence.
    pub fn list_client_sequences(&self) -> Vec<([u8; CLIENT_ID_BYTES], u64)> {
        let records = self.state.read().deduplication.get_records().clone();
        records.list_sequences()
    }

    /// Returns each tenant with the versions of its current and recently retired layouts.
    pub fn list_layout_versions(&self) -> Vec<(String, u64)> {
        let view = self.published_view.load();
        let names = view.tenants.iter().map(|(name, _)| name);
        let mut versions = Vec::new();
        for name in names.chain(view.placements.keys().map(AsRef::as_ref)) {
            let layout = view.get_layout(name);
            let layouts = layout.previous.iter().chain([&layout]);
            versions.extend(layouts.map(|layout| (name.to_owned(), layout.version)));
        }
        versions
    }
}
