//! Saving, installing and verifying snapshots, and trimming the log behind them.

mod fetch;
mod install;
mod policy;
mod save;
mod scrub;

pub(crate) use self::install::SnapshotOffer;
pub(crate) use self::save::SaveHistory;
