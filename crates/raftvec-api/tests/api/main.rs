//! Tests of request validation, filters and tokens.

mod filters;
mod json_equivalence;
mod memory;
mod payload_edits;
mod strict_keys;
mod tokens;
mod validation;

use proptest::test_runner::{Config, RngSeed};

fn create_seeded_config() -> Config {
    Config {
        cases: 2_000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}
