//! The outages of a local cluster.

use std::time::Duration;

use anyhow::Result;
use raftvec_harness::LocalNode;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outage {
    /// One node is killed and rebooted
    Node,
    /// A rack is killed and rebooted
    Rack,
    /// A rack is killed and returns with empty disks
    EmptyRack,
    /// A rack is paused and resumed
    PausedRack,
    /// Every node is killed and rebooted
    Cluster,
}

impl Outage {
    /// Returns once the affected nodes are ready again.
    pub async fn apply(self, nodes: &mut [LocalNode], downtime: Duration) -> Result<()> {
        let mut affected = self.select_nodes(nodes);
        affected
            .par_iter_mut()
            .try_for_each(|node| self.stop_node(node))?;
        sleep(downtime).await;
        // Started in sequence, the first nodes of a large cluster would wait seconds for their peers.
        affected.par_iter_mut().try_for_each(|node| match self {
            Self::PausedRack => node.resume(),
            _ => node.start(),
        })?;
        for node in affected {
            node.wait_until_ready().await?;
        }
        Ok(())
    }

    fn select_nodes(self, nodes: &mut [LocalNode]) -> Vec<&mut LocalNode> {
        let (name, rack) = (nodes[0].name.clone(), nodes[0].rack.clone());
        let affected = nodes.iter_mut().filter(|node| match self {
            Self::Node => node.name == name,
            Self::Rack | Self::EmptyRack | Self::PausedRack => node.rack == rack,
            Self::Cluster => true,
        });
        affected.collect()
    }

    fn stop_node(self, node: &mut LocalNode) -> Result<()> {
        if self == Self::PausedRack {
            return node.pause();
        }
        node.kill()?;
        if self == Self::EmptyRack {
            node.wipe_disk()?;
        } else {
            node.evict_page_cache()?;
        }
        node.simulate_reboot()
    }
}
