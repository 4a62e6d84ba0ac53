//! The `scale-report` command.

use std::path::PathBuf;

use anyhow::{Context, Result};

use super::report::ScaleReport;
use super::trace::Trace;
use crate::report::print_report;

#[derive(clap::Args)]
pub struct MergeTraces {
    /// The --trace-file of each load generator
    #[arg(required = true)]
    trace_files: Vec<PathBuf>,
    /// Print the report as one JSON object, with a timeline
    #[arg(long)]
    json: bool,
}

impl MergeTraces {
    pub fn run(&self) -> Result<()> {
        let traces = self.trace_files.iter().map(|path| {
            Trace::read_file(path).with_context(|| format!("cannot read {}", path.display()))
        });
        print_traces(traces.collect::<Result<_>>()?, self.json)
    }
}

/// Prints the report on the traces of all load generators.
pub fn print_traces(traces: Vec<Trace>, is_json: bool) -> Result<()> {
    let trace = Trace::merge(traces)?;
    let mut report = ScaleReport::new(&trace);
    if !is_json {
        report.timeline.clear();
    }
    print_report(&report, is_json)
}
