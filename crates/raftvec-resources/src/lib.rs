//! The memory budget and CPU quota of a process, and the deadlines of its work.

mod cgroup;
mod cpu;
mod deadline;
mod memory_budget;
mod memory_meter;
mod thread_limit;

pub use cpu::{get_background_thread_count, get_core_count, get_cpu_quota};
pub use deadline::{CancelGuard, Deadline};
pub use memory_budget::{
    MAX_SMALL_REQUEST_BYTES, MemoryBudget, MemoryRefusal, MemoryStatus, Reservation, ReservedTotal,
    attach_guard, enable_memory_budget, get_memory_budget,
};
pub use thread_limit::get_max_blocking_thread_count;
