//! Limits the rate at which a tenant changes rows while a move copies them, so that the copy converges
//! and its freeze is short. The cost of a write is the size of the rows that the move must copy again.
//! See journal/2261-throttling-by-changed-rows.md.

use std::time::Duration;

use prost::Message;
use raftvec_api::sharding::get_tenant;
use raftvec_api::write_request::Operation;
use raftvec_api::{Error, MoveStep, Result, WriteRequest, move_step};
use raftvec_store::PreparedWrite;
use xxhash_rust::xxh3::xxh3_64;

use crate::shard_machine::ShardMachine;
use crate::shard_machine::write_pacer::WriteLoad;

const BYTES_PER_S: u64 = 2 << 20;
/// The cost of copying a row, besides its payload and its vectors.
const ROW_OVERHEAD_BYTES: u64 = 128;
/// A move copies only the id of a deleted row.
const DELETED_ROW_BYTES: u64 = 32;
/// A larger write waits in another queue, so that it delays no small one.
const MAX_SMALL_WRITE_BYTES: u64 = 32 << 10;
/// An edit is refused if it has not been paid for in this time.
const EDIT_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns whether `request` is the heartbeat of a move, which needs no log entry, and records it.
pub fn record_move_heartbeat(machine: &ShardMachine, request: &WriteRequest) -> bool {
    let Some(Operation::MoveStep(MoveStep {
        layout_version,
        kind: Some(move_step::Kind::Throttle(is_source)),
    })) = request.operation
    else {
        return false;
    };
    let tenant = get_tenant(&request.target);
    (machine.move_heartbeats).record_heartbeat(tenant, layout_version, is_source);
    true
}

/// Waits for the rows that `request` lists.
pub async fn throttle_listed_rows(machine: &ShardMachine, request: &WriteRequest) -> Result<()> {
    let tenant = get_tenant(&request.target);
    if !is_throttled(machine, tenant) {
        return Ok(());
    }
    let (row_count, row_bytes) = match &request.operation {
        Some(Operation::Upsert(upsert)) => (upsert.items.len(), ROW_OVERHEAD_BYTES),
        Some(Operation::ConditionalUpsert(upsert)) => (upsert.items.len(), ROW_OVERHEAD_BYTES),
        Some(Operation::UpdateVectors(update)) if !update.is_dry_run => {
            (update.items.len(), estimate_row_bytes(machine))
        }
        Some(Operation::Backfill(backfill)) => {
            (backfill.vectors.len(), estimate_row_bytes(machine))
        }
        Some(Operation::Delete(deletion)) => (deletion.ids.len(), DELETED_ROW_BYTES),
        _ => return Ok(()),
    };
    let cost_bytes = request.encoded_len() as u64 + row_count as u64 * row_bytes;
    pay_cost(machine, tenant, create_load(tenant, cost_bytes)).await
}

/// Waits for the rows that a payload edit or a delete by filter has selected.
pub async fn throttle_selected_rows(
    machine: &ShardMachine,
    request: &WriteRequest,
    prepared: &PreparedWrite,
) -> Result<()> {
    let (tenant, row_count) = (get_tenant(&request.target), prepared.match_count);
    if prepared.plan.refusal.is_some() || !is_throttled(machine, tenant) {
        return Ok(());
    }
    match &request.operation {
        Some(operation)
            if operation.is_replacement() || matches!(operation, Operation::DeleteByFilter(_)) =>
        {
            let load = create_load(tenant, row_count * DELETED_ROW_BYTES);
            pay_cost(machine, tenant, load).await
        }
        Some(Operation::EditPayload(edit)) if !edit.is_dry_run => {
            let cost_bytes = prepared.copied_bytes + row_count * estimate_row_bytes(machine);
            let mut load = create_load(tenant, cost_bytes);
            // A bulk write is admitted after its turn whatever its cost, but nothing bounds an edit's.
            load.tenant_hash ^= u64::from(std::mem::take(&mut load.is_bulk));
            let payment = tokio::time::timeout(EDIT_TIMEOUT, pay_cost(machine, tenant, load));
            payment.await.unwrap_or_else(|_| {
                Err(Error::overloaded(format!(
                    "the edit changes {row_count} items of {cost_bytes} bytes on one shard, but tenant \
                     {tenant:?} may change only {BYTES_PER_S} bytes/s there until its move ends"
                )))
            })
        }
        _ => Ok(()),
    }
}

fn is_throttled(machine: &ShardMachine, tenant: &str) -> bool {
    (machine.move_heartbeats.find_copying_version(tenant))
        .is_some_and(|layout_version| !machine.shard.has_ended_copy(tenant, layout_version))
}

/// A move copies a changed row with all its vectors.
fn estimate_row_bytes(machine: &ShardMachine) -> u64 {
    let dimensions = machine.shard.list_dimensions().into_iter().map(u64::from);
    ROW_OVERHEAD_BYTES + dimensions.sum::<u64>() * size_of::<f32>() as u64
}

fn create_load(tenant: &str, cost_bytes: u64) -> WriteLoad {
    WriteLoad {
        cost_bytes,
        tenant_hash: xxh3_64(tenant.as_bytes()),
        is_bulk: cost_bytes > MAX_SMALL_WRITE_BYTES,
    }
}

async fn pay_cost(machine: &ShardMachine, tenant: &str, load: WriteLoad) -> Result<()> {
    let get_max_rate = || match is_throttled(machine, tenant) {
        true => BYTES_PER_S,
        false => u64::MAX,
    };
    machine.move_throttle.admit_write(load, get_max_rate).await
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use raftvec_api::*;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// With the overhead, a row costs 4 KiB, so the tenant may change 512 rows each second.
    const DIMENSION: u32 = 992;

    fn create_request(tenant: &str, operation: Operation) -> WriteRequest {
        WriteRequest {
            target: Some(Target {
                tenant: tenant.into(),
                ..Target::default()
            }),
            operation: Some(operation),
            ..WriteRequest::default()
        }
    }

    fn create_machine() -> ShardMachine {
        let spec = CollectionSpec {
            generations: vec![GenerationSpec {
                dimension: DIMENSION,
                ..GenerationSpec::default()
            }],
            ..CollectionSpec::default()
        };
        let collection = Collection {
            spec: Some(spec),
            ..Collection::default()
        };
        let machine = ShardMachine::new(&collection, 0, false);
        machine.move_heartbeats.record_heartbeat("moving", 1, true);
        machine
    }

    /// Returns the simulated time until the admission, in tenths of a second.
    async fn measure_edit(machine: &ShardMachine, tenant: &str, match_count: u64) -> Result<u128> {
        let request = create_request(tenant, Operation::EditPayload(PayloadEdit::default()));
        let prepared = PreparedWrite {
            match_count,
            ..PreparedWrite::default()
        };
        let start_time = Instant::now();
        throttle_selected_rows(machine, &request, &prepared).await?;
        Ok((start_time.elapsed().as_millis() + 50) / 100)
    }

    #[tokio::test(start_paused = true)]
    async fn edit_waits_for_the_rows_that_it_changes() {
        let machine = create_machine();
        assert_eq!(measure_edit(&machine, "other", 15_000).await, Ok(0));
        assert_eq!(measure_edit(&machine, "moving", 1_536).await, Ok(30));
    }

    #[tokio::test(start_paused = true)]
    async fn large_edit_is_refused_until_the_move_ends_and_delays_no_small_one() {
        let machine = create_machine();
        let (result, small_delay) = tokio::join!(measure_edit(&machine, "moving", 15_000), async {
            sleep(Duration::from_secs(1)).await;
            measure_edit(&machine, "moving", 1).await
        });
        assert_eq!(result.unwrap_err().code(), ErrorCode::Overloaded);
        assert_eq!(small_delay, Ok(0));
        assert_eq!(measure_edit(&machine, "moving", 15_000).await, Ok(10));
    }

    #[tokio::test(start_paused = true)]
    async fn small_writes_share_the_rate() {
        let machine = create_machine();
        let upsert = Operation::Upsert(Upsert {
            items: vec![Item {
                vectors: vec![Vector::new("", &[1.0; DIMENSION as usize])],
                ..Item::default()
            }],
        });
        let update = Operation::UpdateVectors(UpdateVectors {
            items: vec![ItemVectors::default()],
            ..UpdateVectors::default()
        });
        for operation in [upsert, update] {
            let (request, start_time) = (create_request("moving", operation), Instant::now());
            let writes = (0..1_024).map(|_| throttle_listed_rows(&machine, &request));
            try_join_all(writes).await.unwrap();
            let duration_ms = start_time.elapsed().as_millis();
            assert!((1_900..2_100).contains(&duration_ms), "{duration_ms}");
        }
    }
}
