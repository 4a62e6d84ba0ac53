//! The `raftvec-bench` command. `docs/benchmarks.md` defines its scenarios and figures.

mod closed_loop;
mod faults;
mod ingest;
mod options;
mod recovery;
mod report;
mod search;
mod testbed;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use crate::testbed::run_scenario;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Kill a follower under load and restart it, with a warm and then a cold page cache
    Restart(recovery::Restart),
    /// Kill a follower under load and restart it without its data
    EmptyDisk(recovery::EmptyDisk),
    /// Restart a follower under load after it has missed many writes
    Backlog(recovery::Backlog),
    /// Measure queries per CPU-second at saturation
    Search(search::Search),
    /// Measure a bulk load until it is fully indexed, then single upserts
    Ingest(ingest::Ingest),
    /// Inject seeded faults under load, and check the history of all clients
    Faults(faults::Faults),
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Restart(scenario) => run_scenario(&scenario),
        Command::EmptyDisk(scenario) => run_scenario(&scenario),
        Command::Backlog(scenario) => run_scenario(&scenario),
        Command::Search(scenario) => run_scenario(&scenario),
        Command::Ingest(scenario) => run_scenario(&scenario),
        Command::Faults(scenario) => scenario.run(),
    }
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
