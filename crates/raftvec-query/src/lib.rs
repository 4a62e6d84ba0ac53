//! Queries with Qdrant's semantics, independent of a wire format.
//!
//! An API translates its request to a [`QueryPlan`], opens a session for each tenant that the caller
//! may read, and creates a [`Search`] from both. A search is a sequence of reads through
//! [`raftvec_client`], and the steps that follow them.

mod batch;
mod batch_rounds;
mod full_page;
mod groups;
mod hit_memory;
mod hit_source;
mod mmr;
mod paging;
mod plan;
mod read_context;
mod search;
mod stored_vectors;
mod vector_names;

pub use batch::{MAX_SEARCH_COUNT, check_batch_hit_count, execute_batch};
pub use full_page::read_full_page;
pub use groups::{Group, GroupId, Grouping};
pub use hit_memory::check_result_size;
pub use hit_source::TenantHit;
pub use plan::{
    DEFAULT_LIMIT, Example, Examples, Lookup, Mmr, Prefetch, QueryPlan, Scoring, SearchAfter,
};
pub use search::{GroupsResult, Search, SearchResult};
pub use vector_names::check_vector_names;
