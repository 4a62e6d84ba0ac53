//! Tests of the whole index against brute force.
//!
//! They are inside the crate because most use a cost model under which small tables get a graph.

mod audit;
mod beam;
mod blind_spots;
mod calibration;
mod calibration_scheduling;
mod cell_files;
mod churn;
mod concurrency;
mod coverage;
pub(crate) mod data;
mod dot_norms;
mod file;
pub(crate) mod fixture;
mod graph_beside_cells;
mod incremental;
mod indexed_filters;
mod linking;
mod merged_results;
mod rare_topics;
mod recall;
mod regions;
mod scan;
mod small_clusters;
mod spare_memory;
pub(crate) mod store;
mod ties;
mod with_cells;
