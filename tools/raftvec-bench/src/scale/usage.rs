//! The resources that the nodes of a local cluster use over an interval.

use std::time::Instant;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_harness::LocalNode;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Usage {
    busy_cores: PerNode,
    sockets: PerNode,
    resident_bytes: PerNode,
    catalog_requests_per_s: PerNode,
    catalog_bytes_per_s: PerNode,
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

/// The totals of one node's process.
struct Counters {
    read_at: Instant,
    cpu_s: f64,
    catalog_request_count: f64,
    catalog_bytes: f64,
}

async fn read_counters(nodes: &[LocalNode]) -> Result<Vec<Counters>> {
    let read_node = async |node: &LocalNode| {
        let status = node.get_status().await?;
        Ok(Counters {
            read_at: Instant::now(),
            cpu_s: node.get_cpu_time()?.as_secs_f64(),
            catalog_request_count: status.catalog_request_count as f64,
            catalog_bytes: status.catalog_traffic_bytes as f64,
        })
    };
    stream::iter(nodes).then(read_node).try_collect().await
}

pub struct UsageMeter {
    initial_counters: Vec<Counters>,
}

impl UsageMeter {
    pub async fn start(nodes: &[LocalNode]) -> Result<Self> {
        Ok(Self {
            initial_counters: read_counters(nodes).await?,
        })
    }

    /// Returns `None` without nodes. No node may have restarted since [`Self::start`].
    pub async fn finish(self, nodes: &[LocalNode]) -> Result<Option<Usage>> {
        let final_counters = read_counters(nodes).await?;
        let compute_rates = |get_total: fn(&Counters) -> f64| {
            let pairs = self.initial_counters.iter().zip(&final_counters);
            PerNode::new(pairs.map(|(first, last)| {
                let elapsed = last.read_at - first.read_at;
                Ok((get_total(last) - get_total(first)) / elapsed.as_secs_f64())
            }))
        };
        let usage = Usage {
            busy_cores: compute_rates(|counters| counters.cpu_s)?,
            sockets: PerNode::new(nodes.iter().map(|node| Ok(node.count_sockets()? as f64)))?,
            resident_bytes: PerNode::new(
                nodes
                    .iter()
                    .map(|node| Ok(node.get_memory_usage()?.resident_bytes as f64)),
            )?,
            catalog_requests_per_s: compute_rates(|counters| counters.catalog_request_count)?,
            catalog_bytes_per_s: compute_rates(|counters| counters.catalog_bytes)?,
        };
        Ok((!nodes.is_empty()).then_some(usage))
    }
}
