//! Removes item ids from the refusals that the deduplication table has recorded.

use bytes::Bytes;
use prost::Message;
use raftvec_api::Error;

/// Every message that names an item begins with this.
const ID_PREFIX: &str = "id ";

/// A [`raftvec_api::ShardCommandResult`] whose decoder skips the response of an applied write.
#[derive(Message)]
struct RecordedRefusal {
    #[prost(message, optional, tag = "2")]
    error: Option<Error>,
}

/// Returns the replacement of a recorded `result` that names an item. A record does not store its
/// tenant, so this covers all tenants.
pub(super) fn redact_item_id(result: &[u8]) -> Option<Bytes> {
    let mut refusal = RecordedRefusal::decode(result).ok()?;
    let error = (refusal.error.as_mut()).filter(|error| error.message.starts_with(ID_PREFIX))?;
    error.message =
        "this write was refused for one of its items; a purge has removed the details".into();
    Some(refusal.encode_to_vec().into())
}
