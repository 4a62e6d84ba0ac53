//! Enforces a caller's `lowest_outstanding_sequence` on the shards that its write does not reach.
//!
//! Before the write is acknowledged, each shard of the tenant records a fence: an empty operation with
//! the write's id. One layout suffices, because a delayed write visits the retired layouts first.

use raftvec_api::write_request::Operation;
use raftvec_api::{Error, ErrorCode, IdList, Result, scope_to_tenant};

use crate::write::Writer;

impl Writer<'_> {
    /// Must follow the success of the whole write. `has_reached_all_shards` says whether it had a
    /// part on every shard of a layout.
    pub(crate) async fn fence_abandoned_sequences(
        &self,
        has_reached_all_shards: bool,
    ) -> Result<()> {
        let Some(write_id) = self
            .caller_write_id
            .filter(|id| id.lowest_outstanding_sequence > 0)
        else {
            return Ok(());
        };
        let sequences = &self.route.collection.finished_sequences;
        let client_id = scope_to_tenant(write_id.get_unscoped_client_id(), self.route.tenant);
        let lowest_sequence = write_id.lowest_outstanding_sequence;
        if !has_reached_all_shards && sequences.get_lowest_unfinished(&client_id) < lowest_sequence
        {
            Box::pin(self.write_fences()).await.map_err(|error| {
                Error::outcome_unknown(format!(
                    "the write applied, but a shard has not recorded \
                     lowest_outstanding_sequence={lowest_sequence}: {error}"
                ))
            })?;
        }
        sequences.record_acknowledgement(client_id, write_id);
        Ok(())
    }

    async fn write_fences(&self) -> Result<()> {
        let collection = &self.route.collection;
        loop {
            let layout = collection
                .layouts
                .get_current(&collection.spec, self.route.tenant);
            let route = &self.route.with_layout(layout);
            let writer = Writer {
                route,
                node_id: None,
                ..*self
            };
            let parts = route.broadcast(&Operation::Delete(IdList::default()));
            let results = writer.write_parts(&parts).await;
            let mut errors = results.into_iter().filter_map(|(_, result)| result.err());
            // A shard on which the tenant is deleted has recorded the id with its refusal.
            match errors.find(|error| error.code() != ErrorCode::NotFound) {
                Some(error) if error.code() == ErrorCode::StaleLayout => {
                    route.correct_layout(&error)?
                }
                error => return error.map_or(Ok(()), Err),
            }
        }
    }
}
