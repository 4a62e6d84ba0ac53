//! What the client has observed of each node and replica, and the policies that follow from it.

pub(crate) mod admission_limits;
pub(crate) mod batching;
pub(crate) mod hedging;
pub(crate) mod latency_estimate;
pub(crate) mod node_health;
pub(crate) mod queue_delay;
pub(crate) mod replica;
pub(crate) mod sequential_callers;
pub(crate) mod timestamp;
