//! The `raftvec-bench` command. `docs/reference/benchmarks.md` defines its scenarios and figures.

mod churn;
mod closed_loop;
mod compare;
mod deployment;
mod failover;
mod faults;
mod ingest;
mod operations;
mod options;
#[cfg(feature = "qdrant")]
mod qdrant;
mod rack;
mod recovery;
mod report;
mod runner;
mod scale;
mod search;
mod shard_scenario;
mod snapshot;
mod spread;
mod system;
mod testbed;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    #[command(flatten)]
    Shard(shard_scenario::ShardScenario),
    /// Load this build and other systems once, and run scenarios on them alternately
    Compare(compare::Compare),
    /// Inject seeded faults under load, and check the history of all clients
    Faults(faults::Faults),
    /// Time and check get, scroll, count, deletes and backfill, beside another tenant's load
    Operations(operations::Operations),
    /// Overload the deployment on one machine with queries, with one tenant and with writes
    Overload(scale::Overload),
    /// Find the highest query rate that the deployment on one machine sustains through rack outages
    Peak(scale::Peak),
    /// Restart a rack of nodes behind one capped link that queries share
    Rack(rack::Rack),
    /// Run a whole deployment with many shards and tenants through node and rack outages
    Scale(scale::Scale),
    /// Print the report of a `scale` run from the traces of its load generators
    ScaleReport(scale::MergeTraces),
    /// Add nodes to a loaded collection of one shard, and time its resharding
    Spread(spread::Spread),
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Shard(scenario) => scenario.run(),
        Command::Compare(comparison) => comparison.run(),
        Command::Faults(scenario) => scenario.run(),
        Command::Operations(scenario) => scenario.run(),
        Command::Overload(scenario) => scenario.run(),
        Command::Peak(scenario) => scenario.run(),
        Command::Rack(scenario) => scenario.run(),
        Command::Scale(scenario) => scenario.run(),
        Command::ScaleReport(merge) => merge.run(),
        Command::Spread(scenario) => scenario.run(),
    }
}

fn main() -> ExitCode {
    // With RUST_BACKTRACE set, each failed request would capture a backtrace, under one global lock.
    // SAFETY: No other thread exists yet.
    unsafe { std::env::set_var("RUST_LIB_BACKTRACE", "0") };
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
