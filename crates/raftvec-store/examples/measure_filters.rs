//! Times filtered queries, counts and scrolls on one thread, and checks the queries' recall.
//!
//! `cargo run --release -p raftvec-store --example measure_filters -- DIRECTORY` loads one tenant
//! into a snapshot in `DIRECTORY`, unless there is one, and measures a shard restored from it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use prost::Message;
use raftvec_api::read_request::Operation as Read;
use raftvec_api::*;
use raftvec_snapshot::{Manifest, OsFileSystem, Repository};
use raftvec_store::{Shard, ShardConfig};
use raftvec_synthetic::{Corpus, Model, Passage};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Like the server, this avoids the slower system allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const K: u32 = 40;
const BATCH_SIZE: u64 = 10_000;
const LANGUAGES: [&str; 8] = ["en", "en", "en", "en", "de", "de", "fr", "ja"];
const MEASUREMENT_DURATION: Duration = Duration::from_millis(300);

#[derive(Parser)]
struct Options {
    /// Directory of the snapshot
    directory: PathBuf,
    #[arg(long, default_value_t = 3_000_000)]
    row_count: u64,
    /// Queries of each case that are compared with exact ones
    #[arg(long, default_value_t = 48)]
    recall_query_count: u64,
    /// Run only the cases whose names contain this
    #[arg(long, default_value = "")]
    case: String,
}

fn draw_number(key: u64, stream: u64, count: u64) -> i64 {
    (xxh3_64_with_seed(&key.to_le_bytes(), stream) % count) as i64
}

fn select_buckets(query_index: u64, count: i64) -> Filter {
    let first = draw_number(query_index, 0, 1_001 - count as u64);
    Filter::range("bucket", first..first + count)
}

fn select_text(key: &str, query_index: u64, count: u64) -> Filter {
    Filter::match_any(
        key,
        [format!("name-{}", draw_number(query_index, 1, count))],
    )
}

/// A name with the selectivity, and the filter of each query.
type Case = (&'static str, fn(u64) -> Filter);

const CASES: [Case; 19] = [
    ("integer range, 100%", |index| select_buckets(index, 1_000)),
    ("integer range, 50%", |index| select_buckets(index, 500)),
    ("integer range, 10%", |index| select_buckets(index, 100)),
    ("integer range, 3%", |index| select_buckets(index, 30)),
    ("integer range, 1%", |index| select_buckets(index, 10)),
    ("integer range, 0.1%", |index| select_buckets(index, 1)),
    ("keyword, 25%", |_| Filter::match_any("language", ["de"])),
    ("bool, 90%", |_| Filter::match_any("public", [true])),
    ("not bool, 10%", |_| !Filter::match_any("public", [true])),
    ("float range, 1%", |index| {
        let start = draw_number(index, 0, 990) as f64;
        Filter::range("updated", start..start + 10.0)
    }),
    ("array, 1%", |index| select_text("tags", index, 300)),
    ("dotted keyword, 0.001%", |index| {
        select_text("metadata.source", index, 100_000)
    }),
    ("and, 25% x 4%", |index| {
        Filter::and([
            Filter::match_any("language", ["de"]),
            select_buckets(index, 40),
        ])
    }),
    ("or, 1% + 1%", |index| {
        Filter::or([select_text("tags", index, 300), select_buckets(index, 10)])
    }),
    ("correlated, 1 of 2", |index| {
        Filter::range("region", if index % 2 == 0 { 0..64_i64 } else { 64..128 })
    }),
    ("correlated, 1 of 8", |index| {
        Filter::range("region", index % 8 * 16..(index % 8 + 1) * 16)
    }),
    ("correlated, 1 of 128", |index| {
        Filter::match_any("region", [draw_number(index, 0, 128)])
    }),
    ("10 ids", |index| {
        Filter::has_id((0..10).map(|number| index + 100 * number))
    }),
    ("no match", |_| Filter::match_any("language", ["none"])),
];

struct Testbed {
    options: Options,
    shard: Shard,
    corpus: Corpus,
    model: Model,
}

impl Testbed {
    /// The payload has about 200 bytes. `region` consists of the signs of seven vector values.
    fn create_item(&self, id: u64) -> Item {
        let passage = Passage {
            tenant: 0,
            id,
            revision: 0,
        };
        let values = self.model.embed(&self.corpus.generate_passage(passage));
        let draw_text = |stream, count| format!("name-{}", draw_number(id, stream, count));
        let payload = serde_json::json!({
            "bucket": draw_number(id, 2, 1_000),
            "language": LANGUAGES[draw_number(id, 3, 8) as usize],
            "public": draw_number(id, 4, 10) > 0,
            "updated": draw_number(id, 5, 1_000_000_000) as f64 / 1e6,
            "tags": ([6, 7, 8].map(|stream| draw_text(stream, 300))),
            "metadata": { "source": draw_text(9, 100_000), "title": "How to reset a password" },
            "region": values[..7].iter().fold(0, |bits, &value| 2 * bits + u64::from(value > 0.0)),
        });
        Item {
            id: Some(id.into()),
            vectors: vec![Vector::new("", &values)],
            payload: payload.to_string().into(),
            version: 0,
            sparse_vectors: Vec::new(),
        }
    }

    fn create_snapshot(&self, repository: &Repository) -> Result<()> {
        for first_id in (0..self.options.row_count).step_by(BATCH_SIZE as usize) {
            let ids = first_id..self.options.row_count.min(first_id + BATCH_SIZE);
            let items = ids.into_par_iter().map(|id| self.create_item(id)).collect();
            let command = ShardCommand {
                format_version: MAX_CLUSTER_VERSION,
                kind: Some(shard_command::Kind::Write(WriteRequest {
                    target: Some(Target::default()),
                    write_id: None,
                    operation: Some(write_request::Operation::Upsert(Upsert { items })),
                    timeout_ms: None,
                })),
                keeps_vector_rows: true,
            };
            let log_index = self.shard.get_applied_index() + 1;
            self.shard
                .apply(&[(log_index, Some(command.encode_to_vec().into()))])
                .unwrap();
        }
        self.finish_maintenance();
        let (contents, _handles) = self.shard.capture_snapshot().write(repository)?;
        repository.publish(Manifest {
            cluster_id: repository.cluster_id(),
            group_id: repository.group_id(),
            last_applied_index: self.shard.get_applied_index(),
            raft_state: Default::default(),
            contents,
        })?;
        Ok(())
    }

    /// Uses all cores, and returns the elapsed time.
    fn finish_maintenance(&self) -> Duration {
        let (shard, start) = (&self.shard, Instant::now());
        rayon::broadcast(
            |_| while shard.run_index_maintenance() || shard.get_unlinked_count() > 0 {},
        );
        start.elapsed()
    }

    fn create_query(&self, query_index: u64, filter: Option<Filter>, exact: bool) -> Read {
        let (_, latent) = self.corpus.generate_query(query_index);
        Read::Query(Query {
            vector: Some(Vector::new("", &self.model.embed(&latent))),
            k: K,
            filter,
            projection: Some(Projection::new(true, false)),
            exact,
            effective_k: None,
            search_after: None,
            ..Default::default()
        })
    }

    /// Returns the hits, if the read is a query.
    fn run_read(&self, operation: Read) -> Vec<Hit> {
        let response = self.shard.read(&ReadRequest {
            target: Some(Target::default()),
            operation: Some(operation),
            ..ReadRequest::default()
        });
        match response.expect("the request is valid").result {
            Some(read_response::Result::Query(result)) => result.hits,
            _ => Vec::new(),
        }
    }

    /// Returns the mean time of a read in microseconds.
    fn time_reads(&self, create_read: impl Fn(u64) -> Read) -> u128 {
        let (mut total, mut read_count) = (Duration::ZERO, 0);
        while total < MEASUREMENT_DURATION {
            let operation = create_read(read_count);
            let start = Instant::now();
            self.run_read(operation);
            total += start.elapsed();
            read_count += 1;
        }
        total.as_micros() / u128::from(read_count)
    }

    /// Prints the time of a read before and after maintenance, and what maintenance took and added.
    fn measure_reads(&self, create_read: impl Fn(u64) -> Read) {
        let first_us = self.time_reads(&create_read);
        let initial_bytes = self.shard.get_statistics().index_bytes as f64;
        let maintenance_ms = self.finish_maintenance().as_millis();
        let added_bytes = self.shard.get_statistics().index_bytes as f64 - initial_bytes;
        let row_bytes = added_bytes / self.options.row_count as f64;
        let later_us = self.time_reads(&create_read);
        print!(" | {first_us:>7} {later_us:>7} {maintenance_ms:>5} {row_bytes:>5.1}");
    }

    fn measure_recall(&self, create_filter: fn(u64) -> Filter) -> f64 {
        let compare_hits = |index| {
            let [found, expected] = [false, true].map(|exact| {
                self.run_read(self.create_query(index, Some(create_filter(index)), exact))
            });
            assert_eq!(found.len(), expected.len());
            (
                expected.iter().filter(|hit| found.contains(hit)).count(),
                expected.len(),
            )
        };
        let (found_counts, expected_counts): (Vec<_>, Vec<_>) =
            (0..self.options.recall_query_count)
                .into_par_iter()
                .map(compare_hits)
                .unzip();
        found_counts.iter().sum::<usize>() as f64 / expected_counts.iter().sum::<usize>() as f64
    }

    fn measure_case(&self, (name, create_filter): Case) {
        print!("{name:<24}");
        self.measure_reads(|index| self.create_query(index, Some(create_filter(index)), false));
        self.measure_reads(|index| {
            Read::Count(Count {
                filter: Some(create_filter(index)),
            })
        });
        let scroll_us = self.time_reads(|index| {
            Read::Scroll(Scroll {
                limit: 100,
                filter: Some(create_filter(index)),
                ..Scroll::default()
            })
        });
        println!(
            " | {scroll_us:>7} | {:.3}",
            self.measure_recall(create_filter)
        );
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let repository = Repository::open(Arc::new(OsFileSystem), &options.directory, 1, 1)?;
    let spec = CollectionSpec {
        generations: vec![GenerationSpec {
            dimension: 128,
            ..GenerationSpec::default()
        }],
        ..CollectionSpec::default()
    };
    let testbed = Testbed {
        shard: Shard::new(ShardConfig::new("example", spec, 0)),
        corpus: Corpus::new(1, options.row_count, 1),
        model: Model::new(2, 128),
        options,
    };
    if repository.get_newest_snapshot().is_none() {
        testbed.create_snapshot(&repository)?;
    }
    let snapshot = repository
        .get_newest_snapshot()
        .context("the directory has no snapshot")?;
    testbed.shard.restore(&repository, snapshot.manifest())?;
    testbed.finish_maintenance();

    println!("Queries, then counts: µs before and after maintenance, its ms and bytes per row.");
    println!("Then µs for a scroll page of 100, and the recall of queries.");
    print!("{:<24}", "no filter");
    testbed.measure_reads(|index| testbed.create_query(index, None, false));
    println!();
    for case in CASES
        .into_iter()
        .filter(|(name, _)| name.contains(&testbed.options.case))
    {
        testbed.measure_case(case);
    }
    Ok(())
}
