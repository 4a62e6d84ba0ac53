//! The result of a run, as JSON or text.

use std::io::{self, Write};

use anyhow::Result;
use raftvec_harness::{LocalNode, MemoryUsage, Recovery, Verdict};
use serde::Serialize;
use serde_json::Value;

use crate::options::CommonOptions;

#[derive(Serialize)]
pub struct Report<Figures> {
    pub scenario: &'static str,
    pub valid: bool,
    pub failed_conditions: Vec<String>,
    #[serde(flatten)]
    pub figures: Figures,
    /// Of the bulk load, until every replica has indexed it. Absent if the rows came from a cache.
    pub rows_per_s: Option<f64>,
    pub options: CommonOptions,
    pub bulk_load: Option<BulkLoad>,
    pub recoveries: Vec<Recovery>,
    pub check: Verdict,
    pub nodes: Vec<NodeUsage>,
}

#[derive(Clone, Copy, Serialize)]
pub struct BulkLoad {
    pub acknowledged_s: f64,
    pub indexed_s: f64,
    /// Of all nodes together.
    pub cpu_s: Option<f64>,
}

/// A node's resources at the end of the measurement.
#[derive(Serialize)]
pub struct NodeUsage {
    /// 0 if the node is not pinned.
    pinned_core_count: usize,
    #[serde(flatten)]
    memory: MemoryUsage,
    /// Resident bytes over the float32 bytes of the live rows.
    memory_ratio: f64,
    disk_bytes: u64,
}

impl NodeUsage {
    pub fn measure(node: &LocalNode, raw_bytes: u64) -> Result<Self> {
        let memory = node.get_memory_usage()?;
        Ok(Self {
            pinned_core_count: node.cores.len(),
            memory,
            memory_ratio: memory.resident_bytes as f64 / raw_bytes as f64,
            disk_bytes: node.get_disk_bytes(),
        })
    }
}

/// The text form has one value on each line, and the main figures last.
pub fn print_report(report: &impl Serialize, is_json: bool) -> Result<()> {
    let mut output = io::stdout().lock();
    if is_json {
        return Ok(writeln!(output, "{}", serde_json::to_string(report)?)?);
    }
    let report = serde_json::to_value(report)?;
    let mut fields: Vec<_> = report.as_object().into_iter().flatten().collect();
    fields.sort_by_key(|(_, value)| !value.is_object() && !value[0].is_object());
    for (name, value) in fields {
        write_lines(&mut output, name, value)?;
    }
    Ok(())
}

fn write_lines(output: &mut impl Write, path: &str, value: &Value) -> io::Result<()> {
    match value {
        Value::Object(fields) => fields
            .iter()
            .try_for_each(|(name, field)| write_lines(output, &format!("{path}.{name}"), field)),
        Value::Array(elements) => (0..).zip(elements).try_for_each(|(index, element)| {
            write_lines(output, &format!("{path}[{index}]"), element)
        }),
        _ => match value.as_f64().filter(|_| value.is_f64()) {
            Some(number) => writeln!(output, "{path:<52} {number:.3}"),
            None => writeln!(output, "{path:<52} {value}"),
        },
    }
}
