//! What the demo, the process tests and the benchmarks share.

mod local;
mod wait;

pub use local::{
    ClusterOptions, DiskCopy, LocalCluster, LocalNode, MemoryUsage, find_raftvec_binary,
    list_allowed_cores, pin_current_thread,
};
pub use wait::wait_until;
