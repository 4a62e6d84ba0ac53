//! Sends one request to one shard: replica choice, hedges and retries.

pub(crate) mod admission_limits;
pub(crate) mod batching;
pub(crate) mod budget;
pub(crate) mod deadline;
pub(crate) mod hedging;
pub(crate) mod latency_estimate;
pub(crate) mod node_health;
pub(crate) mod outcome;
pub(crate) mod replica;
pub(crate) mod retry;
pub(crate) mod selection;
pub(crate) mod timestamp;
