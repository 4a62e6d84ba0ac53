//! Gives each replacement of a split tenant a ticket, by which all its shards order it.
//!
//! The ticket is the item version that the layout's first shard assigns to its part. A retry gets the
//! same one from that shard's recorded result, and a later layout assigns only greater ones.

use raftvec_api::sharding::MIN_MOVED_LAYOUT_VERSION;
use raftvec_api::write_request::Operation;
use raftvec_api::{ConditionalUpsert, WriteResponse};

use crate::write::Writer;

fn find_unordered_replacement(operation: &mut Operation) -> Option<&mut ConditionalUpsert> {
    match operation {
        Operation::ConditionalUpsert(upsert) => {
            (upsert.delete_filter.is_some() && upsert.ticket.is_none()).then_some(upsert)
        }
        _ => None,
    }
}

impl Writer<'_> {
    /// Returns whether `first_part` belongs to a replacement whose other parts need its response.
    pub(crate) fn request_ticket(&self, first_part: &mut Operation) -> bool {
        // A moved tenant's only shard may still receive parts that an earlier layout has ordered.
        let needs_order = self.route.shard_indexes.len() > 1
            || self.route.layout_version >= MIN_MOVED_LAYOUT_VERSION;
        (find_unordered_replacement(first_part))
            .filter(|_| needs_order && self.has_cluster_version_5())
            .map(|upsert| upsert.ticket = Some(0))
            .is_some()
    }

    /// Gives a replacement without a ticket the one in the `response` of the layout's first shard.
    pub(crate) fn assign_ticket(&self, operation: &mut Operation, response: &WriteResponse) {
        if let Some(upsert) = find_unordered_replacement(operation)
            && self.has_cluster_version_5()
        {
            let first_shard = &self.route.shard_indexes[0];
            let position = || response.token.as_ref()?.positions.get(first_shard);
            upsert.ticket = (response.item_versions.get(first_shard).or_else(position)).copied();
        }
    }
}
