//! Checks, throttles and proposes writes on a leader.

pub(crate) mod admission;
pub(crate) mod deleted_writes;
pub(crate) mod move_throttle;
pub(crate) mod record_quota;
pub(crate) mod write_driver;
