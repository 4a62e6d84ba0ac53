//! Times apply, reads, save and restore on one shard of 128-dimension vectors in one tenant.
//!
//! Usage: `cargo run --release -p raftvec-store --example measure_shard [ROW_COUNT]`. Files go
//! under `TMPDIR`. `RAYON_NUM_THREADS` limits the threads of a restore.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::Message;
use raftvec_api::read_request::Operation as Read;
use raftvec_api::write_request::Operation as Write;
use raftvec_api::*;
use raftvec_snapshot::{Manifest, OsFileSystem, Repository, Snapshot};
use raftvec_store::{Shard, ShardConfig};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// The allocator of the server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DIMENSION: usize = 128;
/// Each vector repeats this many random values, which gives it a low intrinsic dimension.
const LATENT_DIMENSION: usize = 16;
const ITEMS_PER_ENTRY: u64 = 20;
const ENTRIES_PER_CALL: u64 = 250;

struct Workload {
    shard: Shard,
    random: Xoshiro256PlusPlus,
}

impl Workload {
    fn create_upsert(&mut self, ids: Vec<u64>) -> Bytes {
        let items = ids.into_iter().map(|id| {
            let latent = [(); LATENT_DIMENSION].map(|()| self.random.random_range(-1.0..1.0));
            Item {
                id: Some(id.into()),
                vectors: vec![Vector::new(
                    "",
                    &latent.repeat(DIMENSION / LATENT_DIMENSION),
                )],
                ..Item::default()
            }
        });
        let request = WriteRequest {
            target: Some(Target::default()),
            operation: Some(Write::Upsert(Upsert {
                items: items.collect(),
            })),
            write_id: None,
        };
        let kind = Some(shard_command::Kind::Write(request));
        ShardCommand {
            format_version: SHARD_COMMAND_FORMAT_VERSION,
            kind,
        }
        .encode_to_vec()
        .into()
    }

    fn measure_upserts(
        &mut self,
        label: &str,
        upsert_count: u64,
        entries_per_call: u64,
        ids: &mut impl Iterator<Item = u64>,
    ) {
        let mut durations = Vec::new();
        for _ in 0..upsert_count.div_ceil(ITEMS_PER_ENTRY * entries_per_call) {
            let first_index = self.shard.get_applied_index() + 1;
            let entries: Vec<_> = (first_index..first_index + entries_per_call)
                .map(|index| {
                    (
                        index,
                        Some(self.create_upsert(ids.take(ITEMS_PER_ENTRY as usize).collect())),
                    )
                })
                .collect();
            let start = Instant::now();
            self.shard.apply(&entries);
            durations.push(start.elapsed());
        }
        let rate = upsert_count as f64 / durations.iter().sum::<Duration>().as_secs_f64();
        let longest = durations.into_iter().max().unwrap_or_default();
        println!("{label}: {rate:.0} upserts/s, longest call {longest:.1?}");
        self.print_sizes();
    }

    fn link_rows(&self) {
        std::thread::scope(|scope| {
            for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
                scope.spawn(|| {
                    while self.shard.run_index_maintenance() || self.shard.get_unlinked_count() > 0
                    {
                    }
                });
            }
        });
        self.print_sizes();
    }

    fn print_sizes(&self) {
        let statistics = self.shard.get_statistics();
        println!(
            "  rows {} MiB, index {} MiB",
            statistics.row_bytes >> 20,
            statistics.index_bytes >> 20
        );
    }

    fn save_snapshot(&self, repository: &Repository) -> raftvec_snapshot::Result<Snapshot> {
        let capture = measure_call("capture", || self.shard.capture_snapshot());
        let (contents, _handles) = capture.write(repository)?;
        repository.publish(Manifest {
            cluster_id: repository.cluster_id(),
            group_id: repository.group_id(),
            last_applied_index: self.shard.get_applied_index(),
            raft_state: Bytes::new(),
            contents,
        })
    }
}

fn measure_call<T>(label: &str, call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = call();
    println!("{label}: {:.1?}", start.elapsed());
    result
}

fn main() -> anyhow::Result<()> {
    let row_count = std::env::args()
        .nth(1)
        .map_or(Ok(3_000_000), |text| text.parse())?;
    let generations = vec![GenerationSpec {
        dimension: DIMENSION as u32,
        ..GenerationSpec::default()
    }];
    let spec = CollectionSpec {
        generations,
        ..CollectionSpec::default()
    };
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut workload = Workload {
        shard: Shard::new(ShardConfig::new("example", spec, 0)),
        random: random.clone(),
    };
    let directory = tempfile::tempdir()?;
    let repository = Repository::open(Arc::new(OsFileSystem), directory.path(), 1, 1)?;

    workload.measure_upserts("insert", row_count, ENTRIES_PER_CALL, &mut (0..));
    measure_call("link", || workload.link_rows());
    let snapshot = measure_call("first save", || workload.save_snapshot(&repository))?;
    for _ in 0..3 {
        workload.shard.reset();
        measure_call("restore", || {
            workload.shard.restore(&repository, snapshot.manifest())
        })?;
    }
    let scroll = Scroll {
        start_id: Some((row_count / 2).into()),
        limit: 100,
        ..Scroll::default()
    };
    let request = ReadRequest {
        target: Some(Target::default()),
        operation: Some(Read::Scroll(scroll)),
        ..ReadRequest::default()
    };
    measure_call("scroll 100 items", || workload.shard.read(&request))?;

    let ids = &mut std::iter::repeat_with(|| random.random_range(0..row_count));
    workload.measure_upserts("replace, one entry per call", row_count / 30, 1, ids);
    measure_call("second save", || workload.save_snapshot(&repository))?;
    workload.measure_upserts(
        "replace before compaction",
        row_count / 6,
        ENTRIES_PER_CALL,
        ids,
    );
    workload.measure_upserts("replace with compaction", row_count, ENTRIES_PER_CALL, ids);
    Ok(())
}
