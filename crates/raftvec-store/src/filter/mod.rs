//! Evaluates filters with payload indexes. `docs/reference/filters.md` describes the design.
//!
//! An index covers one payload key in one [`Block`](block::Block) of rows. It is derived data that
//! maintenance builds and snapshots save. A row that no index covers is tested by parsing its
//! payload, so results never depend on which indexes exist.

mod block;
mod block_filter;
mod build_memory;
mod dictionary;
mod edited_slots;
mod field;
mod file;
mod indexed_filter;
mod item_filter;
mod maintenance;
mod prefix_bitmaps;
mod registry;
mod value_index;
mod vector_filter;

pub(crate) use file::{LoadedIndexes, PayloadIndexCapture};
pub(crate) use item_filter::ItemFilter;
pub(crate) use registry::{PayloadIndexes, Priority};
pub(crate) use vector_filter::VectorFilter;
