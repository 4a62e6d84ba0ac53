//! The similarity index that a replica derives from its rows.
//!
//! A [`GenerationIndex`] keeps short codes of every tenant's vectors in cells, adds a proximity
//! graph to large tenants in the background, and reranks candidates on the original vectors. The
//! caller's [`RowSource`] alone decides which rows are visible. `docs/internals/index.md` describes the algorithms.

mod audit;
mod block_bitmap;
mod bulk;
mod calibration;
mod cells;
mod chunk_pool;
mod collector;
mod column;
mod config;
mod context;
mod coverage;
mod dense;
mod file;
mod file_store;
mod filter;
mod generation;
mod graph;
mod graph_economy;
mod graph_search;
mod in_place;
mod kernels;
mod maintenance;
mod memory_estimate;
mod metric;
mod norm_range;
mod parse;
mod pin;
mod planner;
mod products;
mod quantizer;
mod query;
mod recent_searches;
mod record;
mod record_batch;
mod regions;
mod reuse_log;
mod rotation;
mod row_column;
mod row_source;
mod saved_blocks;
mod search;
mod searchable_set;
mod shared_scan;
mod sketch;
mod sketch_scan;
mod slot_set;
mod slots;
mod table;
mod table_filter;
mod table_state;
mod tenant;
#[cfg(test)]
mod tests;
mod unlinked_set;
mod workload;
mod write_pacer;

pub use block_bitmap::{BlockBitmap, SLOTS_PER_BLOCK};
pub use cells::Placement;
pub use config::{IndexConfig, ResultCount, ResultSelection};
pub use file::{IndexCapture, SavedIndex};
pub use file_store::{FileId, FileStore};
pub use filter::{RowFilter, SearchFilter, SlotBlock, SlotFilter};
pub use generation::{GenerationIndex, IndexStatistics};
pub use graph_economy::set_default_graph_threshold;
pub use memory_estimate::estimate_table_bytes;
pub use metric::{ExactSearch, Metric, Neighbor, normalize_vector, search_exact};
pub use parse::LoadError;
pub use row_source::{RowSource, SearchError, VectorReadError};
