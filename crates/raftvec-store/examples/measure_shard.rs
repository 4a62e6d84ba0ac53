//! Times apply, queries, saving and restoring on one shard with one tenant.
//!
//! `cargo run --release -p raftvec-store --example measure_shard -- DIRECTORY insert link save`
//! creates a snapshot, and `DIRECTORY restore query replay` measures a restart from it.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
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

/// Each vector repeats this many random values, which gives it a low intrinsic dimension.
const LATENT_DIMENSION: usize = 16;
const OPERATIONS_PER_ENTRY: u64 = 20;
const QUERY_COUNT: u32 = 2_000;

#[derive(Parser)]
struct Options {
    /// Directory of the snapshots
    directory: PathBuf,
    /// Steps to run in order
    steps: Vec<Step>,
    #[arg(long, default_value_t = 3_000_000)]
    row_count: u64,
    /// A multiple of 16
    #[arg(long, default_value_t = 128)]
    dimension: usize,
    #[arg(long, default_value_t = 1)]
    generation_count: usize,
    /// Operations in each `replay` or `save-repeatedly` step
    #[arg(long, default_value_t = 1_000_000)]
    operation_count: u64,
    /// Entries in each call of apply, and between the snapshots of `save-repeatedly`
    #[arg(long, default_value_t = 1_000)]
    batch_entry_count: u64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Step {
    /// Upsert every id once
    Insert,
    /// Finish index maintenance on all cores
    Link,
    /// Publish a snapshot
    Save,
    /// Load the newest snapshot
    Restore,
    /// Run queries on one thread
    Query,
    /// Wait for 5 s
    Sleep,
    /// Apply 80% upserts and 20% deletes, with half of the ids uniform and half Zipf
    Replay,
    /// Replay with a snapshot after each batch, and count the bytes of the new row files
    SaveRepeatedly,
}

struct Workload {
    options: Options,
    shard: Shard,
    repository: Repository,
    random: Xoshiro256PlusPlus,
    upsert_count: u64,
    /// Durations of the calls of apply in the current step.
    apply_durations: Vec<Duration>,
}

impl Workload {
    fn create_vector(&mut self, generation_index: usize) -> Vector {
        let latent = [(); LATENT_DIMENSION].map(|()| self.random.random_range(-1.0..1.0));
        let values = latent.repeat(self.options.dimension / LATENT_DIMENSION);
        Vector::new(generation_index.to_string(), &values)
    }

    fn create_upsert(&mut self, ids: impl Iterator<Item = u64>) -> Write {
        self.upsert_count += OPERATIONS_PER_ENTRY;
        let items = ids.map(|id| Item {
            id: Some(id.into()),
            vectors: (0..self.options.generation_count)
                .map(|index| self.create_vector(index))
                .collect(),
            ..Item::default()
        });
        Write::Upsert(Upsert {
            items: items.collect(),
        })
    }

    fn create_insert(&mut self) -> Write {
        self.create_upsert(self.upsert_count..self.upsert_count + OPERATIONS_PER_ENTRY)
    }

    fn create_mixed_write(&mut self) -> Write {
        let ids = [(); OPERATIONS_PER_ENTRY as usize].map(|()| self.draw_id());
        if self.random.random_bool(0.8) {
            return self.create_upsert(ids.into_iter());
        }
        Write::Delete(IdList {
            ids: ids.map(ItemId::from).into(),
        })
    }

    fn draw_id(&mut self) -> u64 {
        let row_count = self.options.row_count;
        if self.random.random_bool(0.5) {
            return self.random.random_range(0..row_count);
        }
        let rank = (row_count as f64).powf(self.random.random()) as u64;
        xxhash_rust::xxh3::xxh3_64(&rank.to_le_bytes()) % row_count
    }

    fn count_batches(&self, operation_count: u64) -> u64 {
        operation_count.div_ceil(OPERATIONS_PER_ENTRY * self.options.batch_entry_count)
    }

    fn apply_batches(&mut self, batch_count: u64, create_write: fn(&mut Self) -> Write) {
        for _ in 0..batch_count {
            let first_index = self.shard.get_applied_index() + 1;
            let entries: Vec<_> = (first_index..first_index + self.options.batch_entry_count)
                .map(|index| (index, Some(encode_write(index, create_write(self)))))
                .collect();
            let start = Instant::now();
            self.shard.apply(&entries);
            self.apply_durations.push(start.elapsed());
        }
    }

    fn run_queries(&mut self) -> Result<()> {
        let start = Instant::now();
        for _ in 0..QUERY_COUNT {
            let query = Query {
                vector: Some(self.create_vector(0)),
                k: 10,
                ..Query::default()
            };
            self.shard.read(&ReadRequest {
                target: Some(Target::default()),
                operation: Some(Read::Query(query)),
                ..ReadRequest::default()
            })?;
        }
        println!("  {:.1?} per query", start.elapsed() / QUERY_COUNT);
        Ok(())
    }

    fn link_rows(&self) {
        let shard = &self.shard;
        rayon::broadcast(
            |_| while shard.run_index_maintenance() || shard.get_unlinked_count() > 0 {},
        );
    }

    fn save_snapshot(&self) -> Result<Snapshot> {
        let (contents, _handles) = self.shard.capture_snapshot().write(&self.repository)?;
        Ok(self.repository.publish(Manifest {
            cluster_id: self.repository.cluster_id(),
            group_id: self.repository.group_id(),
            last_applied_index: self.shard.get_applied_index(),
            raft_state: Bytes::new(),
            contents,
        })?)
    }

    fn save_repeatedly(&mut self) -> Result<()> {
        let mut known_files = HashSet::new();
        known_files.extend(self.save_snapshot()?.manifest().list_distinct_files());
        let snapshot_count = self.count_batches(self.options.operation_count);
        let (mut file_count, mut written_bytes) = (0, 0);
        let first_upsert_count = self.upsert_count;
        for _ in 0..snapshot_count {
            self.apply_batches(1, Self::create_mixed_write);
            for entry in self.save_snapshot()?.manifest().list_distinct_files() {
                if !entry.is_derived && known_files.insert(entry) {
                    file_count += 1;
                    written_bytes += entry.file.length;
                }
            }
        }
        let item_bytes = self.options.generation_count * self.options.dimension * size_of::<f32>();
        let ingested_bytes = (self.upsert_count - first_upsert_count) * item_bytes as u64;
        println!(
            "  {snapshot_count} snapshots wrote {file_count} row and state files, {:.2}x the upserted vectors",
            written_bytes as f64 / ingested_bytes as f64
        );
        Ok(())
    }

    fn run_step(&mut self, step: Step) -> Result<()> {
        let Options {
            row_count,
            operation_count,
            ..
        } = self.options;
        match step {
            Step::Insert => self.apply_batches(self.count_batches(row_count), Self::create_insert),
            Step::Link => self.link_rows(),
            Step::Save => {
                let total_bytes = self.save_snapshot()?.manifest().get_total_bytes();
                println!("  snapshot of {} MiB", total_bytes >> 20);
            }
            Step::Restore => {
                let snapshot = self.repository.get_newest_snapshot();
                let snapshot = snapshot.context("the directory has no snapshot")?;
                self.shard.restore(&self.repository, snapshot.manifest())?;
            }
            Step::Query => self.run_queries()?,
            Step::Sleep => std::thread::sleep(Duration::from_secs(5)),
            Step::Replay => {
                self.apply_batches(
                    self.count_batches(operation_count),
                    Self::create_mixed_write,
                );
            }
            Step::SaveRepeatedly => self.save_repeatedly()?,
        }
        Ok(())
    }

    fn print_apply_durations(&mut self) {
        let mut durations = std::mem::take(&mut self.apply_durations);
        durations.sort_unstable();
        let Some(longest) = durations.last() else {
            return;
        };
        let entry_count = durations.len() as u64 * self.options.batch_entry_count;
        let total_duration: Duration = durations.iter().sum();
        println!(
            "  {:.0} operations/s in apply; calls: median {:.1?}, p99 {:.1?}, longest {longest:.1?}",
            (entry_count * OPERATIONS_PER_ENTRY) as f64 / total_duration.as_secs_f64(),
            durations[durations.len() / 2],
            durations[durations.len() * 99 / 100],
        );
    }

    fn format_sizes(&self) -> Result<String> {
        let statistics = self.shard.get_statistics();
        let status = std::fs::read_to_string("/proc/self/status")?;
        let read_mebibytes = |field| -> Result<u64> {
            let value = status.lines().find_map(|line| line.strip_prefix(field));
            Ok(value
                .context(field)?
                .trim_end_matches("kB")
                .trim()
                .parse::<u64>()?
                >> 10)
        };
        Ok(format!(
            "MiB: rows {}, index {}, resident {}, peak {}, locked {}",
            statistics.row_bytes >> 20,
            statistics.index_bytes >> 20,
            read_mebibytes("VmRSS:")?,
            read_mebibytes("VmHWM:")?,
            read_mebibytes("VmLck:")?
        ))
    }
}

fn encode_write(sequence: u64, operation: Write) -> Bytes {
    let request = WriteRequest {
        target: Some(Target::default()),
        operation: Some(operation),
        write_id: Some(WriteId {
            client_id: vec![1; limits::CLIENT_ID_BYTES].into(),
            sequence,
            lowest_outstanding_sequence: sequence,
            observed_index: 0,
        }),
    };
    let command = ShardCommand {
        format_version: SHARD_COMMAND_FORMAT_VERSION,
        kind: Some(shard_command::Kind::Write(request)),
    };
    command.encode_to_vec().into()
}

fn main() -> Result<()> {
    let options = Options::parse();
    let generations = (0..options.generation_count).map(|index| GenerationSpec {
        name: index.to_string(),
        dimension: options.dimension as u32,
        ..GenerationSpec::default()
    });
    let spec = CollectionSpec {
        generations: generations.collect(),
        ..CollectionSpec::default()
    };
    let mut workload = Workload {
        shard: Shard::new(ShardConfig::new("example", spec, 0)),
        repository: Repository::open(Arc::new(OsFileSystem), &options.directory, 1, 1)?,
        random: Xoshiro256PlusPlus::seed_from_u64(1),
        upsert_count: 0,
        apply_durations: Vec::new(),
        options,
    };
    for step in workload.options.steps.clone() {
        // A process that continues from a snapshot must not repeat the ids that preceded it.
        workload.random = Xoshiro256PlusPlus::seed_from_u64(workload.shard.get_applied_index());
        let start = Instant::now();
        workload.run_step(step)?;
        let duration = start.elapsed();
        workload.print_apply_durations();
        println!("{step:?}: {duration:.2?}; {}", workload.format_sizes()?);
    }
    Ok(())
}
