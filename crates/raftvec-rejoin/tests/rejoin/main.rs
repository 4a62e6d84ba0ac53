//! Examples of the rejoin rule, and a model check of its implementation.

mod decisions;
mod model;
mod model_checks;
mod scenarios;
