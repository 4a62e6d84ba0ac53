//! The steps between opening a replica and letting it vote.

mod announcement;
mod driver;
mod history;
mod local_state;
mod machine;
mod obsolete_voters;
mod planner;
mod progress;
mod record;
mod rejoin;
mod repair;
mod seed;
mod snapshot_request;

pub(crate) use self::driver::RecoveryDriver;
pub use self::history::MIN_CLOCK_EPOCH;
pub(crate) use self::history::precedes_override;
pub(crate) use self::local_state::LocalState;
pub(crate) use self::machine::RecoveryMachine;
pub use self::obsolete_voters::OverridePlacement;
pub(crate) use self::planner::{RecoveryMethod, RecoveryRates};
pub use self::progress::RecoveryProgress;
pub(crate) use self::progress::RecoveryTimeline;
pub(crate) use self::record::RejoinRecord;
pub use self::rejoin::FORMER_MACHINE_MESSAGE;
pub(crate) use self::rejoin::wait_for_rejoin_start;
pub use self::seed::Seed;
