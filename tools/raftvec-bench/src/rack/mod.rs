//! The `rack` scenario: many nodes return together behind one capped link.
//!
//! The load generator is on the rack's side, so every answer from a surviving replica waits in the
//! same queue as the snapshot transfers.

mod link;
mod outage;
mod report;
mod testbed;

use anyhow::Result;
use raftvec_harness::LoadRates;
use serde::Serialize;
use tokio::runtime::Runtime;

use self::link::Link;
use self::report::RackReport;
use self::testbed::{CoreSets, RackTestbed};
use crate::options::CommonOptions;
use crate::report::print_report;

#[derive(clap::Args)]
pub struct Rack {
    #[command(flatten)]
    common: CommonOptions,
    /// Nodes in the returning rack. Each holds one shard, and --rows is divided among the shards
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..=64))]
    nodes: u8,
    /// Link speeds, each of which is measured with every outage
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "250,1000",
        value_parser = clap::value_parser!(u32).range(1..)
    )]
    link_mbit_s: Vec<u32>,
    /// TCP's algorithm on the link
    #[arg(long, default_value = "cubic", value_parser = ["cubic", "bbr"])]
    congestion_control: String,
    /// The outages to measure
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "intact,empty,donor-crash"
    )]
    outages: Vec<Outage>,
    /// Queries per second on each shard
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    query_rate: u32,
    /// Upserts and deletes per second on each shard
    #[arg(long, default_value_t = 84)]
    write_rate: u32,
    /// An extra argument for every `raftvec serve`
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    server_argument: Vec<String>,
}

/// How the rack returns.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Outage {
    /// After a reboot, with its disks
    Intact,
    /// Without data
    Empty,
    /// Without data, and a donor is killed and restarted during the transfers
    DonorCrash,
}

impl Rack {
    pub fn run(&self) -> Result<()> {
        // The runtime's threads must start in the new namespace, and on their own cores.
        let link = Link::create(&self.congestion_control)?;
        let cores = CoreSets::partition_cores()?;
        let report = Runtime::new()?.block_on(self.build_report(link, cores))?;
        print_report(&report, self.common.json)
    }

    async fn build_report(&self, link: Link, cores: CoreSets) -> Result<RackReport> {
        let mut testbed = RackTestbed::start(self, link, &cores).await?;
        let rates = LoadRates {
            queries_per_s: self.query_rate,
            operations_per_s: self.write_rate,
        };
        let mut outages = Vec::new();
        for &link_mbit_s in &self.link_mbit_s {
            for &outage in &self.outages {
                eprintln!("measuring outage={outage:?} at link_mbit_s={link_mbit_s}");
                let result = testbed.measure_outage(outage, link_mbit_s, rates).await;
                outages.push(result.inspect_err(|_| testbed.print_log_tails())?);
            }
        }
        eprintln!("checking answers, stored rows and recall");
        testbed.link.remove_cap()?;
        let verdicts = testbed.check_shards().await?;
        Ok(RackReport::new(self.common.clone(), outages, &verdicts))
    }
}
