//! Exports the ids in the deduplication table.

use raftvec_api::limits::CLIENT_ID_BYTES;

use super::Shard;

impl Shard {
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
