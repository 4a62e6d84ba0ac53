//! Evaluates reads on local replicas, and measures their cost.

pub(crate) mod cost_table;
pub(crate) mod read_executor;
