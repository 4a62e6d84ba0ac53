//! Shows that the checker accepts a correct history and rejects a bad one for each rule.

mod backups;
mod builder;
mod edits;
mod rules;
