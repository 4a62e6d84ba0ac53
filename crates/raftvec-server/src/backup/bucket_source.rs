//! Lets an empty replica fetch files from its collection's continuous backup.

use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use raftvec_api::{ErrorCode, Result};
use raftvec_backup::{Bucket, BucketUrl, ShardFile};
use raftvec_snapshot::{FileRef, Repository};
use raftvec_transfer::{FileSource, SourceLink};

use crate::ClusterNode;
use crate::backup::bucket_transfers::BucketTransfers;
use crate::shard_machine::SourceFinder;

pub struct BucketSources {
    pub transfers: Arc<BucketTransfers>,
    /// Set when the node has started, which needs the factory of its shards first.
    pub cluster: OnceLock<ClusterNode>,
}

impl BucketSources {
    pub fn create_finder(
        self: &Arc<Self>,
        collection_uuid: &str,
        shard_index: u32,
    ) -> SourceFinder {
        let (sources, uuid) = (self.clone(), collection_uuid.to_owned());
        Box::new(move || {
            let url = sources
                .cluster
                .get()?
                .find_backup_url(&uuid)?
                .parse()
                .ok()?;
            let transfers = sources.transfers.clone();
            Some(Arc::new(BucketSource {
                transfers,
                url,
                shard_index,
            }))
        })
    }
}

/// One shard's files in a bucket.
struct BucketSource {
    transfers: Arc<BucketTransfers>,
    url: BucketUrl,
    shard_index: u32,
}

impl BucketSource {
    async fn download_file(
        &self,
        repository: Repository,
        file: ShardFile,
        link: Arc<SourceLink>,
    ) -> Result<()> {
        let find = async move |bucket: Bucket| bucket.has_file(file).await;
        if !self.transfers.run_request(self.url.clone(), find).await? {
            return Ok(());
        }
        let download =
            async move |bucket: Bucket| bucket.download_file(file, &repository, Some(&link)).await;
        match self
            .transfers
            .run_transfer(self.url.clone(), download)
            .await
        {
            Err(error) if error.code() == ErrorCode::NotFound => {
                tracing::warn!(%error, "a file of the backup is damaged or has expired");
                Ok(())
            }
            result => result,
        }
    }
}

impl FileSource for BucketSource {
    fn fetch_file(
        &self,
        repository: Repository,
        file: FileRef,
        link: Arc<SourceLink>,
    ) -> BoxFuture<'_, std::result::Result<(), String>> {
        let file = ShardFile {
            shard_index: self.shard_index,
            file,
        };
        Box::pin(async move {
            (self.download_file(repository, file, link).await).map_err(|error| error.message)
        })
    }
}
