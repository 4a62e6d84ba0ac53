//! A store of data files other than the donors, which an empty replica asks first.
//!
//! The manifest still comes from a donor, and the ordinary download then supplies whatever is missing.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_snapshot::{FileRef, Manifest, Repository};

use crate::{Progress, Reservation, UploadPacer};

/// Some ask whether the source has a file while others transfer.
const CONCURRENT_FILE_COUNT: usize = 16;
/// The most that an absent source costs.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// 20 MB/s. Even donors whose queries are late are faster.
const MIN_BYTES_PER_CHECK: u64 = 100_000_000;

/// Holds some of a group's files, such as a backup in a bucket.
pub trait FileSource: Send + Sync {
    /// Adds `file` to `repository` if the source has an intact copy. An error ends the use of the source.
    fn fetch_file(
        &self,
        repository: Repository,
        file: FileRef,
        link: Arc<SourceLink>,
    ) -> BoxFuture<'_, Result<(), String>>;
}

/// Paces a source's requests by the delay to a donor, since both share the link into this node.
pub struct SourceLink {
    pub(crate) pacer: UploadPacer,
    pub(crate) progress: Progress,
}

impl SourceLink {
    /// Waits until a request with a size in `bytes` may be sent. Drop the result at its response.
    pub async fn reserve_bytes(&self, bytes: RangeInclusive<usize>) -> Reservation {
        self.pacer.reserve_bytes(bytes).await
    }

    /// Counts bytes that have been stored.
    pub fn record_bytes(&self, byte_count: u64) {
        self.progress.add_local_bytes(byte_count);
    }
}

/// Fetches the files of `manifest` until `source` has no more, fails or is slow.
pub(crate) async fn fetch_from_source(
    source: &dyn FileSource,
    repository: &Repository,
    manifest: &Manifest,
    link: SourceLink,
) {
    let (progress, link) = (link.progress.clone(), Arc::new(link));
    progress.begin_download(manifest.get_total_bytes());
    let mut entries = manifest.list_distinct_files();
    entries.retain(|entry| !repository.has_file(&entry.file));
    // The source's derived files may be those of another replica.
    entries.sort_by_key(|entry| entry.is_derived);
    let fetches = stream::iter(entries)
        .map(|entry| source.fetch_file(repository.clone(), entry.file, link.clone()))
        .buffer_unordered(CONCURRENT_FILE_COUNT);
    let wait_until_slow = async {
        loop {
            let earlier_bytes = progress.get_report().completed_bytes;
            tokio::time::sleep(CHECK_INTERVAL).await;
            let byte_count = progress
                .get_report()
                .completed_bytes
                .saturating_sub(earlier_bytes);
            if byte_count < MIN_BYTES_PER_CHECK {
                return Err(format!(
                    "it supplied {byte_count} bytes in {CHECK_INTERVAL:?}"
                ));
            }
        }
    };
    let result = tokio::select! {
        biased;
        result = fetches.try_collect::<()>() => result,
        result = wait_until_slow => result,
    };
    let fetched_bytes = progress.get_report().completed_bytes;
    tracing::info!(
        fetched_bytes,
        error = result.err(),
        "finished fetching files from the backup"
    );
}
