//! The streams of writes.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftvec_history::{BUCKET_COUNT, Change, Edit, Filter, Lookup, Outcome, Selection, UpsertMode};
use rand::prelude::*;

use super::context::Context;
use super::reader::Reader;
use super::tenants::{APPEND_ONLY_TENANT, Tenant};
use super::writer::{Delivery, Writer};
use crate::choose_element;

const WRITE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_BATCH_SIZE: usize = 20;
const RETAINED_WRITE_COUNT: usize = 8;
/// A larger tenant would not grow back after a delete of many items.
const MAX_BULK_DELETE_ID_COUNT: u64 = 1_000;
/// The share of replacements among the edits of a small tenant.
const REPLACEMENT_SHARE: f64 = 0.15;

/// Sends random changes to `tenant`, and duplicates of recent ones.
pub async fn run_churn(mut writer: Writer, reader: Reader, tenant: &Tenant, mut rng: StdRng) {
    let context = writer.context.clone();
    let mut recent_writes = VecDeque::new();
    while context.sleep_unless_stopped(WRITE_INTERVAL).await {
        let (edit_guard, change) = if context.options.has_edits && rng.random() {
            let guard = context.edit_lock.read().await;
            (
                Some(guard),
                Change::Edit(choose_edit(&context, tenant, &mut rng)),
            )
        } else {
            (None, choose_change(&context, tenant, &mut rng))
        };
        let delivery = match change {
            Change::Upsert { .. } if rng.random() => Delivery::Automatic { node_id: None },
            Change::Upsert { .. } => Delivery::Identified,
            _ if context.options.has_declarations && rng.random() => Delivery::Forwarded,
            _ => Delivery::Resolved,
        };
        let write = writer.send_change(tenant, change, delivery).await;
        drop(edit_guard);
        if let (Outcome::Unknown(_), Change::Upsert { keys, .. }) = (&write.outcome, &write.change)
        {
            // The fence makes the outcome final, and the read shows it to the checker.
            writer.commit_change(tenant, Change::Fence, delivery).await;
            reader
                .read_until_answered(tenant, Lookup::Get(keys.clone()))
                .await;
        } else if write.outcome.is_acknowledged() && !matches!(delivery, Delivery::Automatic { .. })
        {
            recent_writes.push_front((write, delivery));
            recent_writes.truncate(RETAINED_WRITE_COUNT);
        }
        if rng.random_bool(0.1)
            && let Some((write, delivery)) = recent_writes.iter().choose(&mut rng)
        {
            writer
                .send_duplicate(tenant, write, writer.choose_router(*delivery))
                .await;
        }
    }
}

fn choose_change(context: &Context, tenant: &Tenant, rng: &mut StdRng) -> Change {
    let allows_bulk_delete = tenant.id_count <= MAX_BULK_DELETE_ID_COUNT;
    let keys = tenant.choose_keys(MAX_BATCH_SIZE, rng);
    match rng.random_range(0..200) {
        0 if allows_bulk_delete => Change::DeleteTenant,
        1..6 if allows_bulk_delete => Change::DeleteBucket(rng.random_range(0..BUCKET_COUNT)),
        0..40 => Change::Delete(keys),
        _ => Change::Upsert {
            keys,
            generations: context.migration.lock().choose_write_generations(rng),
        },
    }
}

fn choose_edit(context: &Context, tenant: &Tenant, rng: &mut StdRng) -> Edit {
    use UpsertMode::{InsertOnly, InsertOrUpdate, UpdateOnly};
    let keys = tenant.choose_keys(MAX_BATCH_SIZE, rng);
    let generations = context.migration.lock().choose_write_generations(rng);
    let generation = choose_element(&generations, rng);
    let bucket = rng.random_range(0..BUCKET_COUNT);
    if context.options.has_replacements
        && tenant.id_count <= MAX_BULK_DELETE_ID_COUNT
        && rng.random_bool(REPLACEMENT_SHARE)
    {
        return Edit::Replace {
            bucket,
            keys,
            generations,
        };
    }
    let conditions = [
        Filter::All,
        Filter::Bucket(bucket),
        Filter::MissingGeneration(generation),
    ];
    let condition = choose_element(&conditions, rng);
    let selection = if tenant.id_count <= MAX_BULK_DELETE_ID_COUNT && rng.random_bool(0.3) {
        Selection::Bucket(bucket)
    } else {
        Selection::Keys(keys.clone())
    };
    match rng.random_range(0..8) {
        0..3 => Edit::Upsert {
            keys,
            generations,
            condition,
            mode: choose_element(&[InsertOrUpdate, InsertOnly, UpdateOnly], rng),
        },
        3 => Edit::UpdateVectors {
            keys,
            // An update that omits an active generation can be refused, which on several shards
            // would leave it partly applied for ever.
            generations: if tenant.shard_count == 1 && rng.random() {
                vec![generation]
            } else {
                generations
            },
            condition,
        },
        4 => Edit::OverwritePayload(keys),
        5 => Edit::DeleteEditId(selection),
        _ => Edit::SetFields(selection),
    }
}

/// Appends items without waiting for any outcome to be resolved, so that writes continue
/// throughout each fault. Half of them go to one of `node_ids`, which may be a deposed leader.
pub async fn run_appends(mut writer: Writer, node_ids: Vec<u64>, mut rng: StdRng) {
    while writer
        .context
        .sleep_unless_stopped(3 * WRITE_INTERVAL)
        .await
    {
        let node_id = node_ids.choose(&mut rng).copied().filter(|_| rng.random());
        append_items(&mut writer, node_id, &mut rng).await;
    }
}

pub async fn append_items(writer: &mut Writer, node_id: Option<u64>, rng: &mut StdRng) -> Outcome {
    let id_count = rng.random_range(1..=2);
    let first_id = writer.context.next_appended_id.fetch_add(id_count, Relaxed);
    let change = Change::Upsert {
        keys: APPEND_ONLY_TENANT.build_keys(first_id..first_id + id_count),
        generations: writer
            .context
            .migration
            .lock()
            .choose_write_generations(rng),
    };
    writer
        .send_change(&APPEND_ONLY_TENANT, change, Delivery::Automatic { node_id })
        .await
        .outcome
}
