//! Measures the CPU time of one shard's writes, queries, snapshots and purge with a sparse field.
//!
//! Run it with `ITEM_COUNT TENANT_COUNT`. The dense vectors have two dimensions, and are never linked.

#[path = "../../raftvec-sparse/examples/measure/workload.rs"]
mod workload;

use std::error::Error;
use std::time::Duration;

use prost::Message;
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use raftvec_snapshot::{Manifest, Repository, SimulatedFileSystem};
use raftvec_sparse::{Bm25Embedder, Bm25Options};
use raftvec_store::{Shard, ShardConfig};
use rustix::time::{ClockId, clock_gettime};

use self::workload::{BATCH_ROW_COUNT, Passage, Workload, measure_cpu_time};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FIELD: &str = "text";

fn create_target(tenant_id: u32) -> Option<Target> {
    Some(Target {
        tenant: tenant_id.to_string(),
        ..Target::default()
    })
}

fn create_write(tenant_id: u32, operation: Operation) -> shard_command::Kind {
    shard_command::Kind::Write(WriteRequest {
        target: create_target(tenant_id),
        operation: Some(operation),
        ..WriteRequest::default()
    })
}

fn convert_vector(vector: raftvec_sparse::SparseVector) -> SparseVector {
    SparseVector::new(FIELD, vector.indices().to_vec(), vector.values().to_vec())
}

/// Returns one upsert for each tenant of each batch.
fn create_upserts<'a>(
    passages: impl Iterator<Item = (usize, &'a Passage)>,
    embedder: Option<&Bm25Embedder>,
) -> Vec<shard_command::Kind> {
    let (mut passages, mut upserts) = (Vec::from_iter(passages), Vec::new());
    for batch in passages.chunks_mut(BATCH_ROW_COUNT) {
        batch.sort_by_key(|(_, passage)| passage.tenant_id);
        for group in batch.chunk_by(|left, right| left.1.tenant_id == right.1.tenant_id) {
            let items = group.iter().map(|&(id, passage)| Item {
                id: Some((id as u64).into()),
                vectors: vec![Vector::new("", &[1.0, id as f32])],
                payload: format!(r#"{{"group":{}}}"#, id % 100).into(),
                sparse_vectors: Vec::from_iter(embedder.map(|embedder| {
                    convert_vector(embedder.embed_document(&passage.to_text()).unwrap())
                })),
                ..Item::default()
            });
            let items = items.collect();
            upserts.push(create_write(
                group[0].1.tenant_id,
                Operation::Upsert(Upsert { items }),
            ));
        }
    }
    upserts
}

/// Applies each command by itself, and prints the greatest CPU time of one. The sparse index is
/// maintained between them.
fn apply_commands(shard: &Shard, commands: impl IntoIterator<Item = shard_command::Kind>) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let durations = Vec::from_iter(commands.into_iter().map(|kind| {
        let command = ShardCommand {
            format_version: MAX_CLUSTER_VERSION,
            kind: Some(kind),
            keeps_vector_rows: true,
        };
        let entry = (
            shard.get_applied_index() + 1,
            Some(command.encode_to_vec().into()),
        );
        let start_time = read_clock();
        shard.apply(&[entry]).unwrap();
        let duration = read_clock() - start_time;
        while shard.maintain_sparse_indexes() {}
        duration
    }));
    let max_duration = durations.iter().max().unwrap_or(&Duration::ZERO);
    print!(
        "[longest of {} entries: {max_duration:.1?}] ",
        durations.len()
    );
}

fn measure_queries(shard: &Shard, workload: &Workload, embedder: &Bm25Embedder, group_count: i64) {
    let requests = Vec::from_iter(workload.queries.iter().map(|passage| ReadRequest {
        target: create_target(passage.tenant_id),
        operation: Some(read_request::Operation::Query(Query {
            sparse_vector: Some(
                convert_vector(embedder.embed_query(&passage.to_text()).unwrap()).into(),
            ),
            filter: (group_count < 100).then(|| Filter::match_any("group", 0..group_count)),
            k: 10,
            ..Query::default()
        })),
        ..ReadRequest::default()
    }));
    measure_cpu_time(
        &format!("query of {group_count}% of the items"),
        requests.len(),
        || {
            requests
                .iter()
                .for_each(|request| drop(shard.read(request).unwrap()));
        },
    );
}

fn measure_shard(
    workload: &Workload,
    embedder: Option<&Bm25Embedder>,
) -> Result<(), Box<dyn Error>> {
    let spec = CollectionSpec {
        multi_tenant: true,
        generations: vec![GenerationSpec {
            dimension: 2,
            ..GenerationSpec::default()
        }],
        sparse_fields: Vec::from_iter(embedder.map(|_| SparseFieldSpec {
            name: FIELD.into(),
            modifier: SparseModifier::Idf.into(),
            ..SparseFieldSpec::default()
        })),
        ..CollectionSpec::default()
    };
    let (shard, item_count) = (
        Shard::new(ShardConfig::new("uuid", spec, 0)),
        workload.passages.len(),
    );
    let upserts = create_upserts(workload.passages.iter().enumerate(), embedder);
    measure_cpu_time("insert an item", item_count, || {
        apply_commands(&shard, upserts)
    });
    let replacements = workload
        .replacements
        .iter()
        .map(|(id, passage)| (*id, passage));
    let (count, upserts) = (replacements.len(), create_upserts(replacements, embedder));
    measure_cpu_time("replace an item", count, || apply_commands(&shard, upserts));
    let statistics = shard.get_statistics();
    println!(
        "row_bytes={} index_bytes={}",
        statistics.row_bytes, statistics.index_bytes
    );

    let repository = Repository::open(SimulatedFileSystem::new(0), "/shard".as_ref(), 1, 1)?;
    let (contents, _handles) = shard.capture_snapshot().write(&repository)?;
    let manifest = Manifest {
        cluster_id: 1,
        group_id: 1,
        last_applied_index: shard.get_applied_index(),
        raft_state: Default::default(),
        contents,
    };
    let rows_only = Repository::open(SimulatedFileSystem::new(0), "/shard".as_ref(), 1, 1)?;
    let mut row_handles = Vec::new();
    for entry in manifest
        .contents
        .files
        .iter()
        .filter(|entry| !entry.is_derived)
    {
        row_handles.push(rows_only.write_file(&[&repository.load_file(&entry.file)?.bytes])?);
    }
    for (label, repository) in [
        ("rebuild an item", &rows_only),
        ("restore an item", &repository),
    ] {
        measure_cpu_time(label, item_count, || shard.restore(repository, &manifest))?;
    }
    let Some(embedder) = embedder else {
        return Ok(());
    };
    for group_count in [100, 50, 1] {
        measure_queries(&shard, workload, embedder, group_count);
    }
    let deletion = Operation::DeleteByFilter(Filter::match_any("group", [0]));
    apply_commands(&shard, [create_write(1, deletion)]);
    println!("delete 1% of the largest tenant");
    apply_commands(&shard, shard.plan_purge_schedule(0));
    let steps = std::iter::from_fn(|| shard.plan_purge_step(0, Duration::ZERO, || 0));
    measure_cpu_time("purge, for each item", item_count, || {
        apply_commands(&shard, steps)
    });
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let workload = Workload::from_arguments()?;
    println!("without a sparse field");
    measure_shard(&workload, None)?;
    println!("with one");
    measure_shard(&workload, Some(&Bm25Embedder::new(Bm25Options::default())?))
}
