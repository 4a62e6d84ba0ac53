//! Tests of snapshot transfer between simulated nodes.

mod donor_faults;
mod download_order;
mod fetch;
mod fixture;
mod memory;
mod pacing;
mod receiver_faults;
