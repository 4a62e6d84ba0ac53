//! Faults that users of vector databases commonly meet, on real processes.
//!
//! The tests are small by default and assert no timing. For the full sizes and their measurements:
//!
//! ```sh
//! RAFTVEC_FULL_SIZE=1 cargo test --release --test failure_cases -- --test-threads=1 --nocapture
//! ```

mod damage;
mod deletes;
mod disks;
mod fixture;
mod load;
mod overload;
mod recall;
mod record;
mod restarts;
mod tenants;
mod transfers;
mod volume;
