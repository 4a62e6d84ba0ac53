//! Reads the rows that a move copies. Row numbers are equal on all replicas, so any can answer and
//! none keeps state between requests.

use raftvec_api::{ExportedRows, Item, Projection, Result, RowExport};
use raftvec_resources::Deadline;

use crate::rows::Location;
use crate::tenant::get_staging_name;
use crate::view::View;

/// Size at which a response ends. It becomes about one log entry on a target.
const RESPONSE_BYTES: usize = 1 << 20;
const GENERATION_BIT_COUNT: usize = raftvec_api::limits::MAX_GENERATION_COUNT;

impl View {
    pub fn export_rows(
        &self,
        tenant_name: &str,
        export: &RowExport,
        deadline: &Deadline,
    ) -> Result<ExportedRows> {
        let staging_name = get_staging_name(tenant_name);
        let name = if export.is_staged {
            &staging_name
        } else {
            tenant_name
        };
        let tenant_id = self.get_tenant(name).id;
        let mut rows = ExportedRows {
            tenant_id,
            ..ExportedRows::default()
        };
        if export.row_keys.is_empty() {
            let mut previous_key = 0;
            let mut keys = self.list_row_keys(name);
            keys.sort_unstable();
            rows.row_key_differences = keys
                .into_iter()
                .map(|key| key - std::mem::replace(&mut previous_key, key))
                .collect();
        } else {
            rows.items = self.fetch_rows(tenant_id, &export.row_keys, deadline)?;
        }
        Ok(rows)
    }

    /// An item's row never changes, except that it can gain the vectors that it lacks.
    fn list_row_keys(&self, tenant_name: &str) -> Vec<u64> {
        let tenant = self.get_tenant(tenant_name);
        let has_vector = |index: usize, item| {
            tenant.get_missing_count(index) == 0
                || self.generations[index]
                    .find_vector(&self.items, item)
                    .is_some()
        };
        Vec::from_iter(self.items.scan_tenant(tenant.id).map(|item| {
            let bits = (0..self.generations.len())
                .map(|index| u64::from(has_vector(index, item)) << index);
            self.items.get_row_number(item) << GENERATION_BIT_COUNT | bits.sum::<u64>()
        }))
    }

    /// A row that has gained a vector is returned with it. Its next listing has another key, so it
    /// is copied again.
    fn fetch_rows(&self, tenant_id: u32, keys: &[u64], deadline: &Deadline) -> Result<Vec<Item>> {
        let dimensions = self
            .generations
            .iter()
            .map(|known| known.metadata.spec.dimension as usize);
        let vector_bytes = dimensions.sum::<usize>() * size_of::<f32>();
        let mut byte_count = 0;
        let locations: Vec<Option<Location>> = keys
            .iter()
            .map(|key| self.items.find_live_row(key >> GENERATION_BIT_COUNT))
            .map(|item| item.filter(|&item| self.items.get_record(item).tenant_id == tenant_id))
            .take_while(|item| {
                let has_room = byte_count < RESPONSE_BYTES;
                byte_count +=
                    item.map_or(0, |item| vector_bytes + self.items.get_content_length(item));
                has_room
            })
            .collect();
        let live_locations = Vec::from_iter(locations.iter().flatten().copied());
        let page = self.get_items(
            &live_locations,
            Some(&Projection::new(true, true)),
            deadline,
        )?;
        let mut items = page.items.into_iter();
        let rows = locations.iter().map(|item| item.and_then(|_| items.next()));
        Ok(rows.map(Option::unwrap_or_default).collect())
    }
}
