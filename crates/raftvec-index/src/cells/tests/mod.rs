//! Tests of the cell index against brute force.

mod concurrency;
mod file;
mod fixture;
mod maintenance;
mod nearest;
mod packed_routes;
mod recall;
mod replacement;
mod search;
