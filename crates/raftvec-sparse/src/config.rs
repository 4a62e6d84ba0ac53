//! The sizes of segments, rewrites and files.

/// Sizes that affect speed, and never a result.
#[derive(Clone, Copy, Debug)]
pub struct IndexConfig {
    /// No segment has more postings, unless one row has. It bounds the duration of a merge.
    pub max_segment_posting_count: u32,
    /// A write rewrites at most this many postings, and leaves the rest to [`crate::Rewrite`].
    pub max_inline_posting_count: usize,
    /// A save starts another file once the current one has this size.
    pub file_bytes: usize,
}

impl Default for IndexConfig {
    fn default() -> Self {
        Self {
            max_segment_posting_count: 1 << 20,
            max_inline_posting_count: 1 << 16,
            file_bytes: 8 << 20,
        }
    }
}
