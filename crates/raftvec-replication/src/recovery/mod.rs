//! The steps between opening a replica and letting it vote.

mod history;
mod local_state;
mod rejoin;
mod repair;

pub(crate) use self::local_state::LocalState;
pub(crate) use self::rejoin::wait_for_rejoin_start;
