//! Checks, throttles and proposes writes on a leader.

pub(crate) mod command_scope;
pub(crate) mod deleted_writes;
pub(crate) mod link_throttle;
pub(crate) mod record_quota;
pub(crate) mod tenant_locks;
pub(crate) mod vector_load;
pub(crate) mod write_driver;
pub(crate) mod write_pause;
