//! Keeps the removal of unlisted files from damaging a backup that is being completed.
//!
//! A bucket has no lock. Each side first stores a *claim* that lists its files, and then reads the
//! other side's claims, so at least one of them sees the other. A backup then fails, or the removal
//! spares the files. The claim of a process that has died expires, by the bucket's clock.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_snapshot::{decode_record, encode_record};

use super::{Bucket, CONCURRENT_REQUEST_COUNT, REMOVAL_BATCH_SIZE, get_name};
use crate::record::{RECORD_SUFFIX, ShardFile, parse_shard_name, reserve_file_table};

pub(super) const CLAIM_DIRECTORY: &str = "claims";
const CLAIM_VERSION: u32 = 1;
const KEEP_SUFFIX: &str = ".keep";
const REMOVE_SUFFIX: &str = ".remove";
/// The owner of an older claim starts no request that relies on it.
const CLAIM_TIMEOUT: Duration = Duration::from_mins(5);
/// Other processes remove an older claim.
const CLAIM_LIFETIME: Duration = Duration::from_mins(15);

/// A complete backup, whose files exist as long as its record does.
pub(crate) struct Predecessor {
    pub record_name: String,
    pub files: HashSet<ShardFile>,
}

struct Claim {
    name: String,
    /// Unlike a monotonic clock, this one counts the time for which the machine was suspended.
    start: SystemTime,
    /// That of the transport, after the claim was stored.
    unresolved_change_count: u64,
}

impl Claim {
    fn check_age(&self) -> Result<()> {
        let age = self.start.elapsed().unwrap_or_default();
        ensure!(
            age < CLAIM_TIMEOUT,
            "the bucket's requests took {age:?}; the limit is {CLAIM_TIMEOUT:?}"
        );
        Ok(())
    }
}

impl Bucket {
    /// Stores the record `name` if all its `files` exist and no removal can reach them.
    pub(crate) async fn commit_record(
        &self,
        name: &str,
        record: Bytes,
        files: &HashSet<ShardFile>,
        predecessor: Option<&Predecessor>,
    ) -> Result<()> {
        let claim = self.create_claim(KEEP_SUFFIX, files).await?;
        let commit = async {
            let removed_files = self.read_claims(&claim, REMOVE_SUFFIX).await?;
            if let Some(file) = files.intersection(&removed_files).next() {
                bail!(
                    "another run is removing {}/{file}; repeat the backup, at the latest after {CLAIM_LIFETIME:?}",
                    self.url
                );
            }
            self.check_files(files, predecessor).await?;
            claim.check_age()?;
            self.create_object(name, record).await?;
            if let Err(error) = claim.check_age() {
                self.remove_objects([name.to_owned()].into_iter()).await?;
                return Err(error);
            }
            Ok(())
        };
        let result = commit.await;
        self.release_claim(claim).await;
        result
    }

    async fn check_files(
        &self,
        files: &HashSet<ShardFile>,
        predecessor: Option<&Predecessor>,
    ) -> Result<()> {
        let mut unchecked_files = files.clone();
        if let Some(predecessor) = predecessor
            && self.find_object(&predecessor.record_name).await?.is_some()
        {
            unchecked_files.retain(|file| !predecessor.files.contains(file));
        }
        let check_file = async |file| {
            ensure!(
                self.has_file(file).await?,
                "{}/{file} is missing after its upload; another run has removed it, or the nodes \
                 have another AWS_ENDPOINT",
                self.url
            );
            Ok(())
        };
        let checks = stream::iter(unchecked_files).map(&check_file);
        (checks
            .buffer_unordered(CONCURRENT_REQUEST_COUNT)
            .try_collect())
        .await
    }

    /// Removes the data files that `list_used_files` omits. Files that are not older than the newest
    /// record remain, because they may belong to a backup in progress. Returns false if a claim
    /// has kept an unused file.
    pub(crate) async fn remove_unused_files(
        &self,
        mut list_used_files: impl AsyncFnMut() -> Result<HashSet<ShardFile>>,
    ) -> Result<bool> {
        let mut files = self.list_old_files().await?;
        let used_files = list_used_files().await?;
        files.retain(|file| !used_files.contains(file));
        files.shrink_to_fit();
        drop(used_files);
        if files.is_empty() {
            return Ok(true);
        }
        let claim = self.create_claim(REMOVE_SUFFIX, &files).await?;
        let remove = async {
            // In this order, because a backup stores its record before it releases its claim.
            let claimed_files = self.read_claims(&claim, KEEP_SUFFIX).await?;
            let used_files = list_used_files().await?;
            files.retain(|file| !used_files.contains(file));
            let unclaimed_files = Vec::from_iter(files.difference(&claimed_files));
            for batch in unclaimed_files.chunks(REMOVAL_BATCH_SIZE) {
                claim.check_age()?;
                (self.remove_objects(batch.iter().map(ToString::to_string))).await?;
            }
            Ok(files.is_disjoint(&claimed_files))
        };
        let result = remove.await;
        self.release_claim(claim).await;
        result
    }

    async fn list_old_files(&self) -> Result<HashSet<ShardFile>> {
        let root = self.list_directory("").await?;
        let records =
            (root.objects.iter()).filter(|object| get_name(object).ends_with(RECORD_SUFFIX));
        let newest_time = records.map(|object| object.last_modified).max();
        let mut files = HashSet::new();
        for name in root.common_prefixes.iter().flat_map(|path| path.filename()) {
            let Some(shard_index) = parse_shard_name(name) else {
                continue;
            };
            let objects = self.list_directory(name).await?.objects;
            let _reservation = reserve_file_table(files.len() + objects.len(), files.capacity())?;
            for object in objects {
                if newest_time.is_none_or(|time| object.last_modified < time) {
                    let file = raftvec_snapshot::parse_data_file_name(get_name(&object));
                    files.extend(file.map(|file| ShardFile { shard_index, file }));
                }
            }
        }
        Ok(files)
    }

    async fn create_claim(&self, suffix: &str, files: &HashSet<ShardFile>) -> Result<Claim> {
        let (name, start) = (
            format!("{}{suffix}", uuid::Uuid::new_v4()),
            SystemTime::now(),
        );
        let bytes = encode_record(CLAIM_VERSION, files)?.into();
        self.create_object(&get_claim_name(&name), bytes).await?;
        Ok(Claim {
            name,
            start,
            unresolved_change_count: self.transport.get_unresolved_change_count(),
        })
    }

    /// Leaves the claim to expire if the bucket may still execute an attempt that relied on it, even
    /// if a retry has succeeded.
    async fn release_claim(&self, claim: Claim) {
        if self.transport.get_unresolved_change_count() == claim.unresolved_change_count {
            self.remove_claim(&claim.name).await;
        }
    }

    /// If this fails, the claim expires, and is ignored from then on.
    pub(super) async fn remove_claim(&self, name: &str) {
        _ = self
            .remove_objects([get_claim_name(name)].into_iter())
            .await;
    }

    /// Returns the files of the current claims with `suffix`, and removes all expired claims.
    async fn read_claims(&self, own_claim: &Claim, suffix: &str) -> Result<HashSet<ShardFile>> {
        let mut objects = self.list_directory(CLAIM_DIRECTORY).await?.objects;
        objects.retain(|object| is_claim_name(get_name(object)));
        let own_object = objects
            .iter()
            .find(|object| get_name(object) == own_claim.name);
        let own_object = own_object.with_context(|| {
            format!(
                "the listing of {} lacks a new object; expected strong consistency",
                self.url
            )
        })?;
        let mut files = HashSet::new();
        for object in &objects {
            let name = get_claim_name(get_name(object));
            if object.last_modified + CLAIM_LIFETIME < own_object.last_modified {
                self.remove_claim(get_name(object)).await;
            } else if name.ends_with(suffix)
                && let Some(bytes) = self.read_object(&name).await?
            {
                let claimed: Vec<ShardFile> = decode_record(name.as_ref(), CLAIM_VERSION, &bytes)?;
                files.extend(claimed);
            }
        }
        Ok(files)
    }
}

pub(super) fn get_claim_name(name: &str) -> String {
    format!("{CLAIM_DIRECTORY}/{name}")
}

fn is_claim_name(name: &str) -> bool {
    let stem = (name.strip_suffix(KEEP_SUFFIX)).or(name.strip_suffix(REMOVE_SUFFIX));
    stem.is_some_and(|stem| uuid::Uuid::try_parse(stem).is_ok())
}
