//! Measures the cost of carrying a query to a search and back, without the search.

mod load;
mod server;

use std::time::Duration;

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ADDRESS: &str = "127.0.0.1:7334";

#[derive(Parser)]
enum Command {
    /// Answer queries until the process is stopped
    Serve { executor: server::Executor },
    /// Send queries for three seconds
    Load {
        /// Make a unary call for each query
        #[arg(long)]
        unary: bool,
        /// Queries in flight
        #[arg(long, default_value_t = 64)]
        concurrency: usize,
    },
}

fn get_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("CPU time is not negative")
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Serve { executor } => server::serve_queries(executor).await,
        Command::Load { unary, concurrency } => load::measure_queries(unary, concurrency).await,
    }
}
