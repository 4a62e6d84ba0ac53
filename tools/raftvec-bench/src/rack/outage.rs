//! One loss and return of the rack, under load.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use raftvec_harness::{LoadRates, OpenLoop, ReplicaState, Workload};
use tokio::time::{sleep, timeout};

use super::Outage;
use super::report::{LinkUsage, OutageFigures, ShardFigures};
use super::testbed::{RACK_REPLICA_INDEX, RackTestbed};

const SERVE_TIMEOUT: Duration = Duration::from_mins(20);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const BYTES_PER_MBIT: u64 = 125_000;

impl RackTestbed {
    pub(super) async fn measure_outage(
        &mut self,
        outage: Outage,
        link_mbit_s: u32,
        rates: LoadRates,
    ) -> Result<OutageFigures> {
        let link_bytes_per_s = u64::from(link_mbit_s) * BYTES_PER_MBIT;
        self.link.set_rate(link_bytes_per_s)?;
        let shards = self.shards.clone();
        let loads = Vec::from_iter(shards.iter().map(|shard| OpenLoop::start(shard, rates)));
        sleep(self.phase_duration / 5).await;
        self.stop_rack(outage)?;
        let foreground_bytes_per_s = self.measure_link_rate().await?;

        let start_times = Vec::from_iter(shards.iter().map(|shard| shard.get_time()));
        let (start, initial_bytes) = (Instant::now(), self.link.get_received_bytes()?);
        self.cluster.start_nodes()?;
        let returns = shards.iter().zip(&loads);
        let (returns, lost_majorities) = tokio::try_join!(
            try_join_all(returns.map(|(shard, load)| observe_return(shard, load, start))),
            self.inject_donor_crash(outage),
        )?;
        let usage = LinkUsage {
            link_mbit_s,
            spare_bytes_per_s: link_bytes_per_s as f64 - foreground_bytes_per_s,
            link_bytes: self.link.get_received_bytes()? - initial_bytes,
        };
        sleep(self.phase_duration.saturating_sub(start.elapsed())).await;
        sleep(self.phase_duration / 5).await;
        join_all(loads.into_iter().map(OpenLoop::stop)).await;

        let figures = shards.iter().enumerate().map(|(index, shard)| {
            let window = start_times[index]..shard.get_time();
            let (time_to_serve, state) = &returns[index];
            ShardFigures {
                time_to_serve_s: time_to_serve.as_secs_f64(),
                transferred_bytes: state.transferred_bytes,
                vector_bytes: state.row_count * shard.dataset.get_row_bytes() as u64,
                has_lost_majority: lost_majorities[index],
                queries: shard.summarize_queries(&window),
                queries_until_serving: shard
                    .summarize_queries(&(window.start..window.start + *time_to_serve)),
                writes: shard.summarize_writes(&window),
            }
        });
        Ok(OutageFigures::new(outage, usage, figures.collect()))
    }

    fn stop_rack(&mut self, outage: Outage) -> Result<()> {
        for node in self.get_rack_nodes() {
            node.kill()?;
        }
        for node in self.get_rack_nodes() {
            node.simulate_reboot()?;
            match outage {
                Outage::Intact => node.evict_page_cache()?,
                _ => node.wipe_disk()?,
            }
        }
        Ok(())
    }

    /// Returns the bytes per second that reach the rack's side during one phase.
    async fn measure_link_rate(&self) -> Result<f64> {
        let initial_bytes = self.link.get_received_bytes()?;
        sleep(self.phase_duration).await;
        let byte_count = self.link.get_received_bytes()? - initial_bytes;
        Ok(byte_count as f64 / self.phase_duration.as_secs_f64())
    }

    /// For [`Outage::DonorCrash`], stops a remote node for half a phase in the middle of the
    /// transfers. Returns for each shard whether that left it with a single replica.
    async fn inject_donor_crash(&mut self, outage: Outage) -> Result<Vec<bool>> {
        if outage != Outage::DonorCrash {
            return Ok(vec![false; self.shards.len()]);
        }
        let shard = &self.shards[0];
        let row_count = shard.database.get_replica_state(0).await?.row_count;
        let threshold_bytes = row_count * shard.dataset.get_row_bytes() as u64 / 2;
        wait_for_rack_replica(shard, |state| {
            state.transferred_bytes >= threshold_bytes || is_serving(state)
        })
        .await?;

        // The first node has replica 0 of each of its shards.
        let donor = &mut self.cluster.nodes[0];
        donor.kill()?;
        let shards = self.shards.iter();
        let states = join_all(shards.map(|shard| shard.database.get_replica_state(0))).await;
        ensure!(
            states.iter().any(Result::is_err),
            "node {} has no shard",
            donor.name
        );
        sleep(self.phase_duration / 2).await;
        self.link.run_on_remote_side(|| donor.start())?;
        donor.wait_until_ready().await?;
        Ok(states.iter().map(Result::is_err).collect())
    }
}

/// Waits until the shard's replica in the rack serves, and then sends it a third of the queries.
async fn observe_return(
    shard: &Workload,
    load: &OpenLoop,
    start: Instant,
) -> Result<(Duration, ReplicaState)> {
    let state = wait_for_rack_replica(shard, is_serving).await?;
    load.enable_local_routing();
    Ok((start.elapsed(), state))
}

fn is_serving(state: &ReplicaState) -> bool {
    state.waiting_for.is_none()
}

async fn wait_for_rack_replica(
    shard: &Workload,
    is_expected: impl Fn(&ReplicaState) -> bool,
) -> Result<ReplicaState> {
    let poll_state = async {
        loop {
            match shard.database.get_replica_state(RACK_REPLICA_INDEX).await {
                Ok(state) if is_expected(&state) => return state,
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    };
    timeout(SERVE_TIMEOUT, poll_state)
        .await
        .with_context(|| format!("a replica has not recovered after {SERVE_TIMEOUT:?}"))
}
