//! The record of what clients sent and received, and a checker of that record.
//!
//! This crate depends on no other raftvec crate, so a bug in the database cannot also be in its
//! reference model.

mod backup;
mod checker;
mod content;
mod edit;
mod event;
mod file;
mod verdict;

pub use backup::{Backup, RestoredTenant};
pub use checker::check_history;
pub use content::{
    BUCKET_COUNT, DIMENSION, Embedding, Metric, Payload, embed_item, embed_query, get_metric,
};
pub use edit::{Edit, Selection, UpsertMode};
pub use event::*;
pub use file::{HistoryWriter, read_history};
pub use verdict::{Rule, Statistics, Verdict, Violation};
