//! The steps between opening a replica and letting it vote.

mod announcement;
mod background_load;
mod history;
mod local_state;
mod planner;
mod progress;
mod rejoin;
mod repair;
mod seed;
mod snapshot_request;

pub(crate) use self::background_load::BackgroundLoad;
pub(crate) use self::local_state::LocalState;
pub(crate) use self::planner::{RecoveryMethod, RecoveryRates};
pub use self::progress::RecoveryProgress;
pub(crate) use self::progress::RecoveryTimeline;
pub(crate) use self::rejoin::wait_for_rejoin_start;
pub use self::seed::Seed;
