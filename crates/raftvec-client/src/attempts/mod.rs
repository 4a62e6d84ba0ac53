//! Sends one request to one shard: replica choice, hedges and retries.

pub(crate) mod outcome;
pub(crate) mod retry;
pub(crate) mod selection;
