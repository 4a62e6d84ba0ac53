//! Declares and drops payload indexes. Maintenance builds them later.

use std::sync::Arc;

use raftvec_api::limits::MAX_PAYLOAD_INDEX_COUNT;
use raftvec_api::payload_index_change::Kind;
use raftvec_api::{Error, PayloadIndexChange, Result, require_field};

use crate::view::View;

impl View {
    pub(super) fn change_payload_index(&mut self, change: &PayloadIndexChange) -> Result<()> {
        let indexed_keys = Arc::make_mut(&mut self.indexed_keys);
        match require_field("payload index change", change.kind.as_ref())? {
            Kind::Create(spec) => {
                if indexed_keys.len() >= MAX_PAYLOAD_INDEX_COUNT
                    && !indexed_keys.contains_key(&spec.key)
                {
                    return Err(Error::failed_precondition(format!(
                        "key {:?} cannot be indexed: the collection already has {MAX_PAYLOAD_INDEX_COUNT} payload indexes",
                        spec.key
                    )));
                }
                self.payload_indexes
                    .set_expected_form(change.expects_strict_keys);
                indexed_keys.insert(spec.key.clone(), spec.field_type)
            }
            Kind::Drop(key) => indexed_keys.remove(key),
        };
        Ok(())
    }
}
