//! Limits on requests. A request past a limit is refused with `INVALID_ARGUMENT`.

/// Values in a vector.
pub const MAX_DIMENSION: usize = 4_096;
/// Magnitude of a vector value. Below it, no distance overflows a float32.
pub const MAX_VECTOR_VALUE: f32 = 1e16;
/// Hits that a query may ask for.
pub const MAX_K: usize = 1_000;
/// Items in a write, ids in a get, and items in a scroll page.
pub const MAX_BATCH_ITEM_COUNT: usize = 100_000;
/// Encoded size of a request.
pub const MAX_REQUEST_BYTES: usize = 32 << 20;
/// Encoded size of any gRPC message, responses included.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// Size of one item's JSON payload.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// Size of a string id.
pub const MAX_ID_BYTES: usize = 1_024;
/// Size of the name of a collection, tenant or generation.
pub const MAX_NAME_BYTES: usize = 255;
/// Aliases in a cluster, and changes of them in one request.
pub const MAX_ALIAS_COUNT: usize = 1_000;
/// Removed or switched aliases that the catalog still remembers. It then refuses further changes.
pub const MAX_FORMER_ALIAS_COUNT: usize = 10_000;
/// Shards in a collection.
pub const MAX_SHARD_COUNT: usize = 1_024;
/// `CollectionSpec.target_shard_item_count`, unless it is 0.
pub const MIN_TARGET_SHARD_ITEM_COUNT: u64 = 50;
/// Its value for a new collection that sets none, unless the nodes' memory requires a lower one.
pub const DEFAULT_TARGET_SHARD_ITEM_COUNT: u64 = 3_200_000;
/// Moves of one tenant within the period of deduplication. Each costs a retried write one commit.
pub const MAX_RECENT_MOVE_COUNT: usize = 16;
/// Replicas of a shard.
pub const MAX_REPLICATION_FACTOR: usize = 7;
/// Generations that a collection has at one time.
pub const MAX_GENERATION_COUNT: usize = 8;
/// Sparse fields of a collection.
pub const MAX_SPARSE_FIELD_COUNT: usize = 8;
/// Indices in a sparse vector.
pub const MAX_SPARSE_TERM_COUNT: usize = 1 << 16;
/// Magnitude of a value in a sparse vector. Below it, no score overflows a float32.
pub const MAX_SPARSE_VALUE: f32 = 1e15;
/// The same in a query with `has_idf_weights`. No IDF exceeds 64.
pub const MAX_WEIGHTED_SPARSE_VALUE: f32 = 64.0 * MAX_SPARSE_VALUE;
/// Size of the options of a text.
pub const MAX_BM25_OPTIONS_BYTES: usize = 64 << 10;
/// Prefetches of a query, at all depths together.
pub const MAX_PREFETCH_COUNT: usize = 64;
/// Nesting of prefetches. With [`MAX_FILTER_DEPTH`], it stays within the nesting of protobuf decoders.
pub const MAX_PREFETCH_DEPTH: usize = 8;
/// The sum of the `k` of a query's prefetches.
pub const MAX_PREFETCHED_HIT_COUNT: usize = 10_000;
/// The positive examples of a query, and its negative ones.
pub const MAX_EXAMPLE_COUNT: usize = 100;
/// Weight of a prefetch in a fusion.
pub const MAX_FUSION_WEIGHT: f32 = 1e6;
/// Constants, variables and operators in a formula.
pub const MAX_FORMULA_EXPRESSION_COUNT: usize = 1_024;
/// Nesting of a formula's expressions.
pub const MAX_FORMULA_DEPTH: usize = 32;
/// Distinct scores, payload keys and conditions in a formula.
pub const MAX_FORMULA_VARIABLE_COUNT: usize = 64;
/// Nesting of `and`, `or` and `not` in a filter. Protobuf decoders stop at 100 nested messages,
/// and each level takes two.
pub const MAX_FILTER_DEPTH: usize = 40;
/// Conditions in a filter.
pub const MAX_FILTER_CONDITION_COUNT: usize = 4_096;
/// Distinct values that a facet counts on one shard.
pub const MAX_FACET_VALUE_COUNT: usize = 100_000;
/// Size of a payload key in a filter, payload edit or payload index.
pub const MAX_KEY_BYTES: usize = 1_024;
/// Keys that one payload edit deletes.
pub const MAX_DELETED_KEY_COUNT: usize = 256;
/// Payload keys, or generations, that a projection lists.
pub const MAX_SELECTED_KEY_COUNT: usize = 8_192;
/// Size of the payloads and vectors of the items that one payload edit selects on one shard.
pub const MAX_EDITED_BYTES: usize = 512 << 20;
/// Payload indexes that a collection has at one time.
pub const MAX_PAYLOAD_INDEX_COUNT: usize = 64;
/// Size of `WriteId.client_id`.
pub const CLIENT_ID_BYTES: usize = 16;
/// The greatest `admission_rank` of a read. As an `admission_limit`, it admits every read.
pub const MAX_ADMISSION_RANK: u32 = 1 << 16;
