//! Measures two fixed recovery policies at several backlog sizes. See journal entry 033.

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use prost::Message;
use raftvec_api::*;
use raftvec_snapshot::{Manifest, OsFileSystem, Repository, Snapshot};
use raftvec_store::{Shard, ShardConfig};
use raftvec_synthetic::{Corpus, Model, Passage};
use rayon::prelude::*;
use tempfile::TempDir;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DIMENSION: usize = 128;
const UPSERTS_PER_ENTRY: u64 = 20;
const ENTRIES_PER_BATCH: usize = 200;
const REPETITION_COUNT: usize = 3;
/// A prime that spreads consecutive upserts over the ids.
const ID_STRIDE: u64 = 2_654_435_761;

type Entry = (u64, Option<Bytes>);

#[derive(Clone, Copy, Debug)]
enum Policy {
    AlwaysReplay,
    AlwaysAdopt,
}

struct Experiment {
    corpus: Corpus,
    model: Model,
    leader: Shard,
    repository: Repository,
}

impl Experiment {
    fn create_entry(&self, index: u64) -> Entry {
        let row_count = self.corpus.get_row_count(0);
        let numbers = (index - 1) * UPSERTS_PER_ENTRY..index * UPSERTS_PER_ENTRY;
        let items = numbers.map(|number| {
            let id = number * ID_STRIDE % row_count;
            let passage = Passage {
                tenant: 0,
                id,
                revision: (number / row_count) as _,
            };
            let values = self.model.embed(&self.corpus.generate_passage(passage));
            Item {
                id: Some(id.into()),
                vectors: vec![Vector::new("v1", &values)],
                ..Item::default()
            }
        });
        let request = WriteRequest {
            target: Some(Target::default()),
            operation: Some(write_request::Operation::Upsert(Upsert {
                items: items.collect(),
            })),
            write_id: Some(WriteId {
                client_id: vec![1; limits::CLIENT_ID_BYTES].into(),
                sequence: index,
                lowest_outstanding_sequence: index,
                ..WriteId::default()
            }),
timeout_ms: None,
};
        let command = ShardCommand {
            format_version: SHARD_COMMAND_FORMAT_VERSION,
            kind: Some(shard_command::Kind::Write(request)),
        keeps_vector_rows: true,
};
        (index, Some(command.encode_to_vec().into()))
    }

    /// Applies, links and saves `upsert_count` upserts on the leader.
    fn advance_leader(&self, upsert_count: u64) -> Result<(Vec<Entry>, Snapshot)> {
        let first_index = self.leader.get_applied_index() + 1;
        let indexes = first_index..first_index + upsert_count / UPSERTS_PER_ENTRY;
        let entries: Vec<_> = indexes
            .into_par_iter()
            .map(|index| self.create_entry(index))
            .collect();
        for batch in entries.chunks(ENTRIES_PER_BATCH) {
            self.leader.apply(batch);
        }
        rayon::broadcast(|_| while self.leader.run_index_maintenance() {});
        link_rows(&self.leader);
        let (contents, _handles) = self.leader.capture_snapshot().write(&self.repository)?;
        let snapshot = self.repository.publish(Manifest {
            cluster_id: self.repository.cluster_id(),
            group_id: self.repository.group_id(),
            last_applied_index: self.leader.get_applied_index(),
            raft_state: Bytes::new(),
            contents,
        })?;
        Ok((entries, snapshot))
    }

    /// Prints the times for a replica that has loaded `old` to reach `new`.
    fn measure_policy(
        &self,
        policy: Policy,
        old: &Manifest,
        entries: &[Entry],
        new: &Manifest,
    ) -> Result<()> {
        let follower = create_shard();
        follower.restore(&self.repository, old)?;
        let mut received_data = tempfile::tempfile()?;
        let started_at = Instant::now();
        match policy {
            Policy::AlwaysReplay => {
                for batch in entries.chunks(ENTRIES_PER_BATCH) {
                    for command in batch.iter().flat_map(|(_, command)| command) {
                        received_data.write_all(command)?;
                    }
                    rayon::join(|| received_data.sync_data(), || follower.apply(batch)).0?;
                }
            }
            Policy::AlwaysAdopt => {
                // A real follower has built its own index, so it shares only row files.
                let files = new.list_distinct_files().into_iter();
                for entry in
                    files.filter(|entry| entry.is_derived || !old.contents.files.contains(entry))
                {
                    received_data.write_all(&self.repository.load_file(&entry.file)?.bytes)?;
                }
                received_data.sync_data()?;
                follower.reset();
                follower.restore(&self.repository, new)?;
            }
        }
        let serve_duration = started_at.elapsed();
        link_rows(&follower);
        println!(
            "{} upserts, {policy:?}: {} MB, serves after {serve_duration:.2?}, linked after {:.2?}",
            entries.len() as u64 * UPSERTS_PER_ENTRY,
            received_data.metadata()?.len() / 1_000_000,
            started_at.elapsed()
        );
        Ok(())
    }
}

fn create_shard() -> Shard {
    let generation = GenerationSpec {
        name: "v1".to_owned(),
        dimension: DIMENSION as u32,
        ..GenerationSpec::default()
    };
    let spec = CollectionSpec {
        generations: vec![generation],
        ..CollectionSpec::default()
    };
    Shard::new(ShardConfig::new("experiment", spec, 0))
}

fn link_rows(shard: &Shard) {
    rayon::broadcast(|_| {
        while shard.get_unlinked_count() > 0 {
            if !shard.run_index_maintenance() {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    });
}

fn main() -> Result<()> {
    const USAGE: &str = "usage: fixed-recovery-policies ROW_COUNT UPSERT_COUNT...";
    let counts = std::env::args()
        .skip(1)
        .map(|argument| argument.parse().context(USAGE));
    let counts: Vec<u64> = counts.collect::<Result<_>>()?;
    let (&row_count, upsert_counts) = counts.split_first().context(USAGE)?;
    let directory = TempDir::new()?;
    let experiment = Experiment {
        corpus: Corpus::new(1, row_count, 1),
        model: Model::new(2, DIMENSION),
        leader: create_shard(),
        repository: Repository::open(Arc::new(OsFileSystem), directory.path(), 1, 1)?,
    };
    let mut old = experiment.advance_leader(row_count)?.1;
    for &upsert_count in upsert_counts {
        let (entries, new) = experiment.advance_leader(upsert_count)?;
        for policy in [Policy::AlwaysReplay, Policy::AlwaysAdopt].repeat(REPETITION_COUNT) {
            experiment.measure_policy(policy, old.manifest(), &entries, new.manifest())?;
        }
        old = new;
    }
    Ok(())
}
