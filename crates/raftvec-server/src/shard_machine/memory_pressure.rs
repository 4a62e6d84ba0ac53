//! Bounds the memory that a replica allocates for the commands in its log.

use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use raftvec_api::write_request::Operation;
use raftvec_api::{ApplyError, ShardCommand, move_step, shard_command};
use raftvec_resources::get_memory_budget;
use raftvec_snapshot::Repository;
use raftvec_store::Shard;

/// The longest wait of a replica during one batch of entries.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(30);
const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The steps that a replica applies between two checks of its memory. Each adds about 2 MiB.
const MAX_UNCHECKED_STEP_COUNT: usize = 4;

/// A replica cannot save a snapshot while it applies a batch. With one replay at a time, the others'
/// payloads can leave memory.
static REPLAY_LOCK: Mutex<()> = Mutex::new(());

fn is_bulk_step((_, command): &(u64, Option<Bytes>)) -> bool {
    #[derive(Message)]
    struct CommandOutline {
        #[prost(bytes = "bytes", optional, tag = "21")]
        continue_bulk_write: Option<Bytes>,
    }
    let outline = command
        .clone()
        .and_then(|command| CommandOutline::decode(command).ok());
    outline.is_some_and(|outline| outline.continue_bulk_write.is_some())
}

/// Like [`Shard::apply`]. A step is an entry of a few bytes, so the size of a batch does not bound
/// the memory that it adds.
pub fn apply_entries(
    shard: &Shard,
    entries: &[(u64, Option<Bytes>)],
    repository: Option<&Repository>,
) -> Result<Vec<Bytes>, ApplyError> {
    let mut step_count = 0;
    let mut parts = entries.split_inclusive(|entry| {
        is_bulk_step(entry) && {
            step_count += 1;
            step_count % MAX_UNCHECKED_STEP_COUNT == 0
        }
    });
    let mut results = shard.apply_with_repository(parts.next().unwrap_or_default(), repository)?;
    let mut replay = None;
    for part in parts {
        if !shard.list_bulk_edits().is_empty() {
            let (_, deadline) =
                replay.get_or_insert_with(|| (REPLAY_LOCK.lock(), Instant::now() + REPLAY_TIMEOUT));
            while get_memory_budget().get_status().get_loadable_bytes() == 0
                && Instant::now() < *deadline
            {
                std::thread::sleep(REPLAY_POLL_INTERVAL);
            }
        }
        results.extend(shard.apply_with_repository(part, repository)?);
    }
    Ok(results)
}

/// All steps of a migration are exempt, because its end frees a generation.
pub fn adds_data(operation: &Operation) -> bool {
    if let Operation::MoveStep(step) = operation {
        return matches!(step.kind, Some(move_step::Kind::Import(_)));
    }
    !matches!(
        operation,
        Operation::Delete(_)
            | Operation::DeleteByFilter(_)
            | Operation::DeleteTenant(_)
            | Operation::RecordRefusal(_)
            | Operation::FenceSequences(_)
            | Operation::FenceAliases(_)
            | Operation::FetchResult(_)
            | Operation::MoveTenant(_)
            | Operation::ChangeGeneration(_)
            | Operation::ChangePayloadIndex(_)
    )
}

/// Returns whether this node can apply a command that commits without it.
pub fn has_memory_for_command(command: &Bytes) -> bool {
    let is_growth = || {
        let request = match ShardCommand::decode(command.clone()).map(|command| command.kind) {
            Ok(Some(shard_command::Kind::Write(request))) => Some(request),
            Ok(Some(shard_command::Kind::PlannedWrite(write))) => write.request,
            _ => None,
        };
        request
            .and_then(|request| request.operation)
            .as_ref()
            .is_some_and(adds_data)
    };
    !get_memory_budget().get_status().is_exhausted() || !is_growth()
}
