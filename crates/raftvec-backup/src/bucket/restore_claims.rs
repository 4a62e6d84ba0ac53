//! Keeps the expiry and `--keep` from removing a backup that any cluster is restoring (journal 3402).

use std::time::{Duration, Instant};

use jiff::Timestamp;
use object_store::ObjectStoreExt;
use raftvec_api::Result;
use raftvec_snapshot::FileRef;

use super::claims::{CLAIM_DIRECTORY, get_claim_name};
use super::{Bucket, convert_error, get_name};
use crate::record::find_backup_id;

const RESTORE_SUFFIX: &str = ".restore";
/// The time in which an interrupted restore can be resumed.
const RESTORE_CLAIM_LIFETIME: Duration = Duration::from_hours(24);
const RENEWAL_INTERVAL: Duration = Duration::from_mins(10);

/// The claim of one restore. A run that resumes the restore has the same one.
pub(crate) struct RestoreClaim {
    bucket: Bucket,
    name: String,
    /// False if an earlier run had stored it.
    pub is_new: bool,
}

impl RestoreClaim {
    /// `target` names the cluster and the new collection.
    pub async fn create(bucket: &Bucket, backup_id: &str, target: &str) -> Result<Self> {
        let hash = FileRef::compute(&[target.as_bytes()]).hash as u64;
        let name = get_claim_name(&format!("{backup_id}.{hash:016x}{RESTORE_SUFFIX}"));
        let claim = Self {
            bucket: bucket.clone(),
            is_new: bucket.find_object(&name).await?.is_none(),
            name,
        };
        claim.store_object().await.map(|()| claim)
    }

    async fn store_object(&self) -> Result<()> {
        let path = self.bucket.get_path(&self.name);
        let result = self.bucket.client.put(&path, RESTORE_SUFFIX.into()).await;
        result.map(drop).map_err(convert_error)
    }

    /// Never returns.
    pub async fn renew_periodically(&self) {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            _ = self.store_object().await;
        }
    }

    /// If this fails, the claim expires.
    pub async fn release(self) {
        _ = self.bucket.remove_objects([self.name].into_iter()).await;
    }
}

impl Bucket {
    /// Lists the ids of the backups that restores have claimed, and removes the expired claims.
    pub(crate) async fn list_restored_ids(&self) -> Result<Vec<String>> {
        let objects = self.list_directory(CLAIM_DIRECTORY).await?.objects;
        let now = (self.get_clock_sample()).map_or_else(Timestamp::now, |clock| {
            clock.extrapolate_time(Instant::now())
        });
        let min_time_s = (now - RESTORE_CLAIM_LIFETIME).as_second();
        let mut ids = Vec::new();
        for object in &objects {
            let name = get_name(object);
            match name.strip_suffix(RESTORE_SUFFIX).and_then(find_backup_id) {
                Some(id) if object.last_modified.timestamp() >= min_time_s => ids.push(id.into()),
                Some(_) => self.remove_claim(name).await,
                None => {}
            }
        }
        Ok(ids)
    }
}
