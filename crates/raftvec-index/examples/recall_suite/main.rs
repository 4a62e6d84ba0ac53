//! Measures recall and CPU time for each kind of data, query and request, in each phase of an index.
//!
//! It prints a tab-separated line for each mean, and fails if one is under 0.95. Lines that start with
//! `#` describe the index. `docs/internals/index.md` has the commands.

mod data;
mod filter;
mod languages;
mod measurement;
mod queries;
mod rare_rows;
mod replica;
mod rows;

use std::path::Path;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use rand::prelude::*;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::data::{Distribution, SYNTHETIC_NAMES, Vector};
use crate::filter::Filter;
use crate::languages::create_languages;
use crate::measurement::{Measurement, find_exact_neighbors};
use crate::queries::{QueryKind, Request};
use crate::rare_rows::create_rare_rows;
use crate::replica::{IndexKind, Replica};

const MIN_RECALL: f64 = 0.95;
/// This many ordinary queries precede each translated one, so that the audits rarely sample it.
const ORDINARY_QUERIES_PER_TRANSLATION: usize = 19;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Phase {
    /// Between the parts of an import, without waiting for maintenance.
    Import,
    /// When maintenance has nothing left to do.
    Fresh,
    /// Right after the replacements of `--churn-share`.
    Churn,
    /// After that, as soon as status counts all rows as indexed.
    Settled,
    /// Right after a load, before any maintenance.
    Recovery,
    /// When a topic of full rank has added 2.5% and then 12.5% to the rows. Only that topic is queried.
    NewTopic,
}

#[derive(Parser)]
struct Arguments {
    /// Kinds of synthetic data, or directories from `scripts/embed_text.py`.
    #[arg(long, value_delimiter = ',', default_value = SYNTHETIC_NAMES)]
    data: Vec<String>,
    /// The indexes, which get the same writes and run each request in turn.
    #[arg(long, value_delimiter = ',', default_value = "default")]
    indexes: Vec<IndexKind>,
    /// Tune only with seeds under 1,000. The others are reserved for final figures.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Text has at most two thirds of its passages as rows.
    #[arg(long, default_value_t = 200_000)]
    row_count: usize,
    /// The queries of each mean.
    #[arg(long, default_value_t = 1000)]
    query_count: usize,
    /// By default, all.
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<QueryKind>,
    /// By default, all.
    #[arg(long, value_delimiter = ',')]
    phases: Vec<Phase>,
    #[arg(long, default_value_t = 2)]
    import_part_count: usize,
    /// The number of replacements, as a share of the rows.
    #[arg(long, default_value_t = 1.0)]
    churn_share: f64,
    /// Replacements wait while the rows that maintenance has yet to index exceed this share.
    #[arg(long, default_value_t = 0.0625)]
    backlog_share: f64,
    /// Sends the requests that the busiest shard of the `scale` scenario gets.
    #[arg(long)]
    deployment_mix: bool,
    /// By default, one for each core. Queries that run at once share the memory bandwidth.
    #[arg(long, default_value_t = 0)]
    query_thread_count: usize,
    /// Multiplies the graph's search effort, to measure recall against speed.
    #[arg(long, value_delimiter = ',', default_value = "1")]
    effort_factors: Vec<f32>,
}

/// One kind of data in one index.
struct Run<'a> {
    arguments: &'a Arguments,
    query_pool: &'a ThreadPool,
    name: &'a str,
    data: Distribution,
    replica: Replica,
    rng: SmallRng,
    recalls: Vec<f64>,
}

impl Run<'_> {
    fn sample_rows(&mut self, count: usize) -> Vec<Vector> {
        let seeds: Vec<u64> = (&mut self.rng).random_iter().take(count).collect();
        let sample_row = |seed| self.data.sample_vector(&mut SmallRng::seed_from_u64(seed));
        seeds.into_par_iter().map(sample_row).collect()
    }

    fn includes_phase(&self, phase: Phase) -> bool {
        self.arguments.phases.is_empty() || self.arguments.phases.contains(&phase)
    }

    fn run_phases(&mut self) -> Result<()> {
        let max_row_count = self
            .data
            .text
            .as_ref()
            .map_or(usize::MAX, |text| text.passage_count * 2 / 3);
        let row_count = self.arguments.row_count.min(max_row_count);
        for _ in 0..self.arguments.import_part_count {
            let vectors = self.sample_rows(row_count / self.arguments.import_part_count);
            self.replica.write_vectors(vectors, None);
            self.measure_phase(Phase::Import)?;
        }
        self.replica.run_maintenance(|_| true);
        self.print_index("import", row_count);
        self.measure_phase(Phase::Fresh)?;
        if self.includes_phase(Phase::Churn) || self.includes_phase(Phase::Settled) {
            let write_count = (self.arguments.churn_share * row_count as f64) as usize;
            let vectors = self.sample_rows(write_count);
            self.replica.write_vectors(vectors, Some(&mut self.rng));
            self.print_index("churn", write_count);
            self.measure_phase(Phase::Churn)?;
            self.replica.run_maintenance(|index| {
                index.get_unindexed_count() + index.get_graph_backlog_count() > 0
            });
            self.measure_phase(Phase::Settled)?;
        }
        if self.includes_phase(Phase::Recovery) {
            // The second save is incremental.
            for &kind in &self.arguments.indexes {
                self.replica.restart(kind)?;
            }
            let vectors = self.sample_rows(row_count / 100);
            self.replica.write_vectors(vectors, Some(&mut self.rng));
            for &kind in &self.arguments.indexes {
                let file_bytes = self.replica.restart(kind)? / row_count as u64;
                println!(
                    "# {} {kind:?} recovery: file_bytes_per_row={file_bytes}",
                    self.name
                );
            }
            self.measure_phase(Phase::Recovery)?;
        }
        if self.includes_phase(Phase::NewTopic) {
            self.replica.run_maintenance(|_| true);
            self.data.replace_topics(&mut self.rng);
            for added_count in [row_count / 40, row_count / 10] {
                let vectors = self.sample_rows(added_count);
                self.replica.write_vectors(vectors, None);
                self.replica.run_maintenance(|_| true);
                self.measure_kind(Phase::NewTopic, QueryKind::Ordinary)?;
            }
        }
        Ok(())
    }

    fn print_index(&mut self, operation: &str, write_count: usize) {
        for &kind in &self.arguments.indexes {
            let write_time = self.replica.write_times.insert(kind, Default::default());
            let memory_bytes = self.replica.indexes[&kind].get_statistics().memory_bytes;
            println!(
                "# {} {kind:?} {operation}: cpu_us_per_row={:.1} memory_bytes_per_row={}",
                self.name,
                write_time.unwrap_or_default().as_secs_f64() * 1e6 / write_count as f64,
                memory_bytes / self.replica.live_rows.len() as u64,
            );
        }
    }

    fn measure_phase(&mut self, phase: Phase) -> Result<()> {
        if !self.includes_phase(phase) {
            return Ok(());
        }
        let kinds = &self.arguments.kinds;
        for &kind in QueryKind::value_variants() {
            let is_possible = kind != QueryKind::Translated || self.data.translator.is_some();
            if is_possible && (kinds.is_empty() || kinds.contains(&kind)) {
                self.measure_kind(phase, kind)?;
            }
        }
        Ok(())
    }

    fn measure_kind(&mut self, phase: Phase, kind: QueryKind) -> Result<()> {
        let (replica, arguments) = (&self.replica, self.arguments);
        let sample_query =
            |_| replica.prepare_vector(kind.sample_query(&self.data, replica, &mut self.rng));
        let queries = Vec::from_iter((0..arguments.query_count).map(sample_query));
        let unmeasured_count =
            usize::from(kind == QueryKind::Translated) * ORDINARY_QUERIES_PER_TRANSLATION;
        let sample_ordinary = |_| replica.prepare_vector(self.data.sample_vector(&mut self.rng));
        let unmeasured = Vec::from_iter((0..unmeasured_count * queries.len()).map(sample_ordinary));
        let requests = match arguments.deployment_mix {
            true => Request::list_deployment_mix(),
            false => Vec::from_iter(
                Request::list_all(kind)
                    .into_iter()
                    .map(|request| (request, 0.0)),
            ),
        };
        let variants = Vec::from_iter(arguments.indexes.iter().flat_map(|&index_kind| {
            let factors = match index_kind {
                IndexKind::Cells => &[1.0],
                _ => &arguments.effort_factors[..],
            };
            factors.iter().map(move |&factor| (index_kind, factor))
        }));
        // For each variant, the CPU time of each query with its share of the mix, and the mean of the deferred audits.
        let mut mixes = vec![(Vec::new(), 0.0); variants.len()];
        for requests in requests.chunk_by(|(left, _), (right, _)| left.selection == right.selection)
        {
            let create_filter =
                |&(kind, _): &_| Filter::new(requests[0].0.selection, replica, kind);
            let filters = Vec::from_iter(variants.iter().map(create_filter));
            let expected = find_exact_neighbors(replica, &filters[0], &queries);
            for &(request, share) in requests {
                for ((&(index_kind, effort_factor), filter), (mix, audit_time)) in
                    variants.iter().zip(&filters).zip(&mut mixes)
                {
                    replica.indexes[&index_kind].set_effort_factor(effort_factor);
                    let result = Measurement::run_queries(
                        self.query_pool,
                        (replica, index_kind),
                        request,
                        filter,
                        (&queries, &unmeasured),
                        &expected,
                    )?;
                    let Request {
                        selection,
                        k,
                        shard_count,
                    } = request;
                    println!(
                        "{}\t{index_kind:?}\t{phase:?}\t{kind:?}\t{selection:?}\t{k}\t{shard_count}\t{effort_factor}\t{result}",
                        self.name
                    );
                    self.recalls.push(result.recall);
                    *audit_time += share * result.audit_microseconds;
                    let query_share = share / queries.len() as f64;
                    mix.extend(result.microseconds.iter().map(|&time| (time, query_share)));
                }
            }
        }
        let mixes = variants.iter().zip(&mut mixes);
        for ((index_kind, _), (mix, audit_time)) in mixes.filter(|_| arguments.deployment_mix) {
            println!(
                "# {} {index_kind:?} {phase:?} {kind:?} mix: {} deferred_audit_us={audit_time:.0}",
                self.name,
                describe_mix(mix)
            );
        }
        Ok(())
    }
}

/// `mix` has CPU times, with shares that sum to 1.
fn describe_mix(mix: &mut [(f64, f64)]) -> String {
    mix.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
    let mean: f64 = mix.iter().map(|(time, share)| time * share).sum();
    let mut slower_share = 0.0;
    let p99 = mix.iter().find_map(|&(time, share)| {
        slower_share += share;
        (slower_share >= 0.01).then_some(time)
    });
    format!("cpu_us={mean:.0} p99_us={:.0}", p99.unwrap_or_default())
}

fn main() -> Result<()> {
    let (arguments, mut recalls) = (&Arguments::parse(), Vec::new());
    ensure!(
        arguments.query_count > 0
            && (1..=arguments.row_count).contains(&arguments.import_part_count),
        "query_count must be positive, and import_part_count from 1 to row_count"
    );
    println!(
        "data\tindex\tphase\tkind\tfilter\tk\tshards\teffort\t{}",
        Measurement::HEADER
    );
    let query_pool = &ThreadPoolBuilder::new()
        .num_threads(arguments.query_thread_count)
        .build()?;
    for name in &arguments.data {
        let data = match Path::new(name) {
            directory if directory.is_dir() => Distribution::load_text(directory, arguments.seed)?,
            _ => match create_rare_rows(name, arguments.row_count, arguments.seed)
                .or_else(|| create_languages(name, arguments.seed))
            {
                Some(data) => data,
                None => Distribution::create_synthetic(name, arguments.row_count, arguments.seed)?,
            },
        };
        let mut run = Run {
            arguments,
            query_pool,
            name,
            replica: Replica::new(data.config, &arguments.indexes, arguments.backlog_share),
            data,
            rng: SmallRng::seed_from_u64(arguments.seed.reverse_bits()),
            recalls: Vec::new(),
        };
        run.run_phases()?;
        recalls.extend(run.recalls);
    }
    let low_count = recalls
        .iter()
        .filter(|&&recall| recall < MIN_RECALL)
        .count();
    let lowest = recalls.iter().copied().fold(1.0, f64::min);
    println!("# mean_count={} lowest_recall={lowest:.4}", recalls.len());
    ensure!(low_count == 0, "{low_count} means are under {MIN_RECALL}");
    Ok(())
}
