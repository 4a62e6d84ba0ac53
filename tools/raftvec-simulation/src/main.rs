//! Runs a range of simulation seeds in parallel.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;

/// Simulates replication and recovery under faults. Set RUST_LOG=info to trace a single seed.
#[derive(Parser)]
struct Arguments {
    /// The first seed to run.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
}

fn main() -> ExitCode {
    let Arguments {
        first_seed,
        seed_count,
    } = Arguments::parse();
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt()
            .with_env_filter(filter)
            .without_time()
            .with_writer(std::io::stderr)
            .init();
    }
    let mut total_counts = BTreeMap::<_, u64>::new();
    let mut violation_count = 0;
    raftvec_simulation::run_seeds(
        first_seed..first_seed.saturating_add(seed_count),
        |seed, report| {
            if let Some(violation) = report.violation {
                println!("seed={seed}: {violation}");
                violation_count += 1;
            }
            for (name, count) in report.event_counts {
                *total_counts.entry(name).or_default() += count;
            }
        },
    );
    for (name, count) in total_counts {
        println!("{name}={count}");
    }
    println!("seed_count={seed_count} violation_count={violation_count}");
    if violation_count == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
