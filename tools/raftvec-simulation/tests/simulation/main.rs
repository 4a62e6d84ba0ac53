//! The fixed subset of simulations that runs with every test run.

mod crash_sweep;
#[cfg(debug_assertions)]
mod mutations;
mod random_plans;
