//! Injects seeded faults into a cluster of real processes under load, records everything that
//! clients send and receive, and checks that history with `raftvec-history`.

mod health;
mod injection;
mod node_loss;
mod plan;
mod recorder;
mod report;
mod scenario;
mod workload;

use rand::prelude::*;

pub use health::{LIVENESS_TIMEOUT, wait_until_healthy};
pub use injection::{Breakpoint, FaultCluster, FaultClusterConfig, Preload, Proxy};
pub use node_loss::{add_node_loss_rounds, generate_node_loss_round};
pub use plan::{Activity, Fault, FaultKind, Step, generate_plan, generate_plan_of_kinds};
pub use report::{Coverage, Report};
pub use scenario::{observe_cluster, run_plan};
pub use workload::{Endpoints, HttpRead, HttpReader, WorkloadOptions};

fn choose_element<T: Copy>(elements: &[T], rng: &mut StdRng) -> T {
    elements[rng.random_range(0..elements.len())]
}
