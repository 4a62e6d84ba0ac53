//! Tests of snapshot transfer between simulated nodes.

mod donor_faults;
mod fetch;
mod fixture;
mod receiver_faults;
