//! Updates the load meters of a node's replicas periodically.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::ShardMachine;
use crate::member::Member;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Listing the tenants takes time in proportion to their number, so it happens less often.
const SAMPLES_PER_TENANT_SAMPLE: u64 = 3;

pub(crate) async fn run_load_meters<S: ShardMachine>(member: &Member<S>) -> Infallible {
    let (mut sample_time, mut tenant_sample_time) = (Instant::now(), Instant::now());
    loop {
        for _ in 0..SAMPLES_PER_TENANT_SAMPLE {
            sleep(SAMPLE_INTERVAL).await;
            let elapsed = std::mem::replace(&mut sample_time, Instant::now()).elapsed();
            let (mut cpu_cores, mut reads_per_s) = (0.0, 0.0);
            for shard in member.view.load().list_shards() {
                shard.load_meter.sample_replica(&*shard.machine, elapsed);
                (shard.load_meter).sample_sizes(&*shard.machine, shard.replica.is_serving());
                let load = shard.load_meter.get_load();
                (member.host).set_read_load(shard.replica.get_group_id(), load.cpu_cores);
                cpu_cores += load.cpu_cores;
                reads_per_s += load.reads_per_s;
            }
            let core_count = raftvec_resources::get_core_count() as f32;
            (member.host).set_node_read_load(cpu_cores / core_count, reads_per_s / core_count);
        }
        let elapsed = std::mem::replace(&mut tenant_sample_time, Instant::now()).elapsed();
        for shard in member.view.load().list_shards() {
            shard.load_meter.sample_tenants(&*shard.machine, elapsed);
            (shard.load_meter).sample_memory(&*shard.machine, shard.replica.is_serving());
        }
    }
}
