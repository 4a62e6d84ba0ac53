//! Tests of snapshot transfer between simulated nodes.

mod donor_faults;
mod fetch;
mod fixture;
mod pacing;
mod receiver_faults;
