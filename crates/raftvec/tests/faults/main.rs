//! Fault tests on real processes.

mod edits;
mod fixture;
mod full_workload;
mod http_reads;
mod majority;
mod moves;
#[cfg(debug_assertions)]
mod mutations;
mod random_faults;
mod regressions;
