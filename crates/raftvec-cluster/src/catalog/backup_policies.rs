//! The policies of continuous backups. One outlives its collection, so that its points expire.

use raftvec_api::{
    BackupPolicy, CLUSTER_VERSION_5, ConfigureBackupRequest, ContinuousBackup, Error, Result,
};

use super::CatalogState;

/// The catalog leader runs the jobs of all.
const MAX_POLICY_COUNT: usize = 64;

impl CatalogState {
    /// Lists the policies, without their progress.
    pub fn list_backups(&self) -> Vec<ContinuousBackup> {
        let describe = |policy: &BackupPolicy| ContinuousBackup {
            policy: Some(policy.clone()),
            is_collection_deleted: !self.has_collection_of(policy),
            ..ContinuousBackup::default()
        };
        self.extension
            .backup_policies
            .values()
            .map(describe)
            .collect()
    }

    fn has_collection_of(&self, policy: &BackupPolicy) -> bool {
        let record = self.collections.get(&policy.collection);
        record.is_some_and(|record| {
            !record.is_creating && record.uuid.to_string() == policy.collection_uuid
        })
    }

    pub(super) fn configure_backup(&mut self, request: ConfigureBackupRequest) -> Result<()> {
        let mut policy = request.policy.unwrap_or_default();
        let has_collection = self.has_collection_of(&policy);
        let policies = &mut self.extension.backup_policies;
        let has_same_url = |other: &BackupPolicy| other.url == policy.url;
        let has_same_uuid = |other: &BackupPolicy| other.collection_uuid == policy.collection_uuid;
        if request.stop {
            policies.retain(|_, other| !has_same_url(other) || !has_same_uuid(other));
            return Ok(());
        }
        if let Some(existing) = policies.get(&policy.url)
            && self.extension.cluster_version >= CLUSTER_VERSION_5
        {
            if request.keeps_retention {
                policy.retention_s = existing.retention_s;
            }
            if request.keeps_interval {
                policy.interval_s = existing.interval_s;
            }
        }
        policy.validate()?;
        if !has_collection {
            return Err(Error::not_found(format!(
                "collection {:?} with collection_uuid {:?} does not exist",
                policy.collection, policy.collection_uuid
            )));
        }
        let mut others = policies.values();
        if let Some(other) = others.find(|other| has_same_url(other) != has_same_uuid(other)) {
            return Err(Error::failed_precondition(format!(
                "collection {:?} has a continuous backup in {}; a collection has one prefix, and a prefix one collection",
                other.collection, other.url
            )));
        }
        match policies.get(&policy.url) {
            Some(existing) => policy.start_time_s = existing.start_time_s,
            None if policies.len() >= MAX_POLICY_COUNT => {
                return Err(Error::failed_precondition(format!(
                    "the cluster has {MAX_POLICY_COUNT} continuous backups, which is the limit"
                )));
            }
            None => {}
        }
        policies.insert(policy.url.clone(), policy);
        Ok(())
    }
}
