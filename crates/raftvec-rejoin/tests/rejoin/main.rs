//! Examples of the rejoin rule, and a model check of its implementation.

mod decisions;
mod demotion_checks;
mod encoding;
mod model;
mod model_checks;
mod operator_checks;
mod override_checks;
mod quorum_checks;
mod replacement_checks;
mod scenarios;
