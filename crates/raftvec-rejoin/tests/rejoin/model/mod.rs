//! A bounded model of a Raft group whose replicas run the real [`raftvec_rejoin::Rejoin`].
//!
//! A request and its response are one step. Candidates and leaders keep the votes and match
//! indexes that they have collected for as long as they like, which covers delayed responses.
//! One append request can also be delayed past its sender's crash. A leader replicates and commits
//! entries before it syncs them. By default, at most one disk is damaged at a time. The catalog is
//! one counter, the demotion epoch, whose increment each node may act on at once or never.

mod actions;
mod incarnations;
mod invariants;
mod node;
mod overrides;
mod scenario;
mod state;

use stateright::{Model, Property};

use self::actions::Action;
pub use self::actions::Event;
pub use self::scenario::{Scenario, Weakening, create_demotion_stage, create_stage};
use self::state::GroupState;

pub const ONE_LEADER_PER_TERM: &str = "one leader per term";
pub const NO_COMMITTED_ENTRY_LOST: &str = "no committed entry is lost";
pub const LEADER_IS_ELECTABLE: &str =
    "a leader is electable once every node that is not lost is up";

impl Model for Scenario {
    type State = GroupState;
    type Action = Action;

    fn init_states(&self) -> Vec<GroupState> {
        vec![GroupState::new(self)]
    }

    fn actions(&self, state: &GroupState, actions: &mut Vec<Action>) {
        state.list_actions(self, actions);
    }

    fn next_state(&self, state: &GroupState, action: Action) -> Option<GroupState> {
        let mut next_state = state.clone();
        next_state.apply_action(self, action);
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_LEADER_PER_TERM, |_, state| {
                state.has_one_leader_per_term()
            }),
            Property::<Self>::always(NO_COMMITTED_ENTRY_LOST, |_, state| {
                state.leaders_have_committed_entries()
            }),
            Property::<Self>::always(LEADER_IS_ELECTABLE, |scenario, state| {
                state.has_damaged_majority(scenario)
                    || state.is_leader_electable(scenario)
                    || state.is_leader_electable_after_override(scenario)
            }),
        ]
    }
}
