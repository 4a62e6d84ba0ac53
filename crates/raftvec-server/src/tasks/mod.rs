//! Background threads and periodic tasks.

pub(crate) mod bulk_runtime;
pub(crate) mod index_workers;
pub(crate) mod leader_tasks;
pub(crate) mod purge_task;
