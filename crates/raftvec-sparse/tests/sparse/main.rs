//! Tests of the public interface.

mod embedding;
mod files;
mod memory_store;
mod model;
mod rewrites;
mod search;
mod validation;
