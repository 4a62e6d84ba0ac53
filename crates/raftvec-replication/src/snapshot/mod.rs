//! Saving, installing and verifying snapshots, and trimming the log behind them.

mod fetch;
mod history;
mod install;
mod policy;
mod purge;
mod reservation;
mod save;
mod scrub;
mod trim;

pub(crate) use self::fetch::RequiredHistory;
pub(crate) use self::history::SaveHistory;
pub(crate) use self::install::SnapshotOffer;
pub use self::reservation::SnapshotReservation;
