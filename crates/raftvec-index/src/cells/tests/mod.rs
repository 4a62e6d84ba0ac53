//! Tests of the cell index against brute force.

mod concurrency;
mod file;
mod fixture;
mod maintenance;
mod nearest;
mod recall;
mod replacement;
mod search;
