//! The resources that the nodes of a local cluster use over an interval.

use std::time::{Duration, Instant};

use anyhow::Result;
use raftvec_harness::LocalNode;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Usage {
    busy_cores: PerNode,
    sockets: PerNode,
    resident_bytes: PerNode,
}

#[derive(Serialize, Deserialize)]
struct PerNode {
    mean: f64,
    max: f64,
}

impl PerNode {
    fn new(values: impl Iterator<Item = Result<f64>>) -> Result<Self> {
        let values = values.collect::<Result<Vec<_>>>()?;
        Ok(Self {
            mean: values.iter().sum::<f64>() / values.len() as f64,
            max: values.into_iter().fold(0.0, f64::max),
        })
    }
}

pub struct UsageMeter {
    started_at: Instant,
    initial_cpu_times: Vec<Duration>,
}

impl UsageMeter {
    pub fn start(nodes: &[LocalNode]) -> Result<Self> {
        Ok(Self {
            started_at: Instant::now(),
            initial_cpu_times: nodes
                .iter()
                .map(LocalNode::get_cpu_time)
                .collect::<Result<_>>()?,
        })
    }

    /// Returns `None` without nodes. No node may have restarted since [`Self::start`].
    pub fn finish(self, nodes: &[LocalNode]) -> Result<Option<Usage>> {
        let elapsed = self.started_at.elapsed();
        let busy_cores = nodes
            .iter()
            .zip(self.initial_cpu_times)
            .map(|(node, initial)| Ok((node.get_cpu_time()? - initial).div_duration_f64(elapsed)));
        let usage = Usage {
            busy_cores: PerNode::new(busy_cores)?,
            sockets: PerNode::new(nodes.iter().map(|node| Ok(node.count_sockets()? as f64)))?,
            resident_bytes: PerNode::new(
                nodes
                    .iter()
                    .map(|node| Ok(node.get_memory_usage()?.resident_bytes as f64)),
            )?,
        };
        Ok((!nodes.is_empty()).then_some(usage))
    }
}
