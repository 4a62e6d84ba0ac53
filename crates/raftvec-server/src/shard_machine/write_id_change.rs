//! The effect of a logged command on a shard's recorded write ids.

use bytes::Bytes;
use prost::Message;
use raftvec_api::ShardCommand;
use raftvec_api::shard_command::Kind;
use raftvec_api::write_request::Operation;
use raftvec_cluster::WriteIdChange;

/// Returns what `command` would change in the deduplication table.
pub fn decode_write_id_change(command: Bytes) -> Option<WriteIdChange> {
    let request = match ShardCommand::decode(command).ok()?.kind? {
        Kind::Write(request) => request,
        Kind::PlannedWrite(write) => write.request?,
        Kind::ExpireClientsThroughIndex(index) => return Some(WriteIdChange::Expiry(index)),
        _ => return None,
    };
    if let Some(Operation::FetchResult(_) | Operation::FenceSequences(_)) = request.operation {
        return None;
    }
    let (target, write_id) = request.target.zip(request.write_id)?;
    Some(WriteIdChange::from_write(
        (
            &write_id.list_record_ids(&target.tenant)[0],
            write_id.sequence,
        ),
        (&target.tenant, target.get_layout_version()),
    ))
}
