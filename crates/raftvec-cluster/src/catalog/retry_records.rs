//! What the catalog keeps to recognize a retried or delayed request. Since cluster version 3.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::{CLUSTER_VERSION_3, Error, Result, check_cluster_version};
use raftvec_replication::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{CatalogState, Command};

/// Every node has a copy of the records.
const MAX_REQUEST_COUNT: usize = 20_000;

/// Identifies an administrative request in all its attempts.
pub type RequestId = [u8; 16];

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct RetryRecords {
    pub requests: BTreeMap<RequestId, RequestRecord>,
    /// By collection name.
    pub deleted_shards: BTreeMap<String, Vec<DeletedShard>>,
    /// Each with the first catalog version that has it. Empty before cluster version 5.
    pub refusals: BTreeMap<RequestId, (u64, Error)>,
    /// By alias. Empty before cluster version 5.
    pub alias_histories: BTreeMap<String, raftvec_api::AliasHistory>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct RequestRecord {
    /// The first catalog version with the record.
    pub(super) version: u64,
    /// The collection that the request created, deleted or extended.
    pub collection_uuid: Option<Uuid>,
    pub(super) is_creation: bool,
}

/// A shard whose former voters keep the ids of its last writes.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct DeletedShard {
    /// The first catalog version with the record.
    pub(super) version: u64,
    pub group_id: GroupId,
    /// The voters before and after the move that was pending, if any.
    pub(super) voter_sets: [Vec<NodeId>; 2],
}

impl DeletedShard {
    pub fn list_voters(&self) -> BTreeSet<NodeId> {
        self.voter_sets.iter().flatten().copied().collect()
    }

    /// Returns whether each majority that could commit a write includes one of `node_ids`.
    pub fn intersects_every_majority(&self, node_ids: &[NodeId]) -> bool {
        self.voter_sets.iter().all(|voters| {
            let other_voters = voters.iter().filter(|voter| !node_ids.contains(voter));
            other_voters.count() <= voters.len() / 2
        })
    }
}

/// Applies `command` and records `request_id`, unless that is recorded already.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeyedCommand {
    pub request_id: RequestId,
    pub collection_uuid: Option<Uuid>,
    pub command: Option<Box<Command>>,
}

impl KeyedCommand {
    /// Returns `command` itself if `request_id` is `None`.
    pub fn wrap_command(
        request_id: Option<RequestId>,
        collection_uuid: Option<Uuid>,
        command: Command,
    ) -> Command {
        match request_id {
            Some(request_id) => Command::Keyed(Self {
                request_id,
                collection_uuid,
                command: Some(Box::new(command)),
            }),
            None => command,
        }
    }
}

impl RetryRecords {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
            && self.refusals.is_empty()
            && self.deleted_shards.is_empty()
            && self.alias_histories.is_empty()
    }

    /// Returns whether `request_id` has applied. Fails if it was refused, or cannot be recorded.
    fn admit_request(&self, request_id: &RequestId) -> Result<bool> {
        if let Some((_, refusal)) = self.refusals.get(request_id) {
            return Err(refusal.clone());
        }
        let has_applied = self.requests.contains_key(request_id);
        if !has_applied && self.requests.len() + self.refusals.len() >= MAX_REQUEST_COUNT {
            return Err(Error::overloaded(format!(
                "the catalog has reached its limit of {MAX_REQUEST_COUNT} idempotency keys"
            )));
        }
        Ok(has_applied)
    }

    pub(super) fn expire_records(&mut self, through_version: u64) {
        self.requests
            .retain(|_, record| record.version > through_version);
        self.refusals
            .retain(|_, (version, _)| *version > through_version);
        self.deleted_shards.retain(|_, shards| {
            shards.retain(|shard| shard.version > through_version);
            !shards.is_empty()
        });
        self.alias_histories.retain(|_, history| {
            (history.collections).retain(|former| former.topology_version > through_version);
            !history.collections.is_empty()
        });
    }
}

impl CatalogState {
    pub fn find_request(&self, request_id: Option<RequestId>) -> Option<RequestRecord> {
        let records = &self.extension.retry_records;
        records.requests.get(&request_id?).copied()
    }

    pub(super) fn execute_keyed_command(&mut self, keyed: KeyedCommand) -> Result<()> {
        let cluster_version = self.extension.cluster_version;
        check_cluster_version("request_id", CLUSTER_VERSION_3, cluster_version)?;
        if self
            .extension
            .retry_records
            .admit_request(&keyed.request_id)?
        {
            return Ok(());
        }
        let requests = &mut self.extension.retry_records.requests;
        let record = RequestRecord {
            version: self.version + 1,
            collection_uuid: keyed.collection_uuid,
            is_creation: matches!(
                keyed.command.as_deref(),
                Some(Command::CreateCollection { .. })
            ),
        };
        requests.insert(keyed.request_id, record);
        match keyed.command.map(|command| *command) {
            // The record would name a collection that was never created.
            Some(Command::CreateCollection { spec, .. })
                if self.collections.contains_key(&spec.0.name) =>
            {
                let message = format!("collection {:?} already exists", spec.0.name);
                Err(Error::already_exists(message))
            }
            Some(command) => self.execute_command(command),
            None => Ok(()),
        }
    }

    /// Fails with the request's earlier refusal, if it has one.
    pub(super) fn record_refusal(&mut self, request_id: RequestId, refusal: Error) -> Result<()> {
        let records = &mut self.extension.retry_records;
        if !records.admit_request(&request_id)? {
            records
                .refusals
                .insert(request_id, (self.version + 1, refusal));
        }
        Ok(())
    }

    /// Also removes the creation's own record, so that its retry starts it again.
    pub(super) fn abort_creation(&mut self, uuid: Uuid) {
        let previous_count = self.collections.len();
        self.collections
            .retain(|_, record| record.uuid != uuid || !record.is_creating);
        if self.collections.len() < previous_count {
            let requests = &mut self.extension.retry_records.requests;
            requests
                .retain(|_, record| !record.is_creation || record.collection_uuid != Some(uuid));
        }
    }

    /// Must precede the removal of the collection `uuid`.
    pub(super) fn record_deleted_shards(&mut self, uuid: Uuid) {
        let record = self
            .list_active_collections()
            .find(|record| record.uuid == uuid);
        if let Some(record) = record.cloned()
            && self.extension.cluster_version >= CLUSTER_VERSION_3
        {
            let shards = record.shards.iter().map(|group| DeletedShard {
                version: self.version + 1,
                group_id: group.id,
                voter_sets: [group.voters.clone(), group.get_voters_after_move()],
            });
            let deleted_shards = &mut self.extension.retry_records.deleted_shards;
            let entry = deleted_shards.entry(record.spec.0.name);
            entry.or_default().extend(shards);
        }
    }
}

#[cfg(test)]
mod tests {
    use raftvec_api::{CLUSTER_VERSION_2, CollectionSpec};
    use raftvec_transport::{decode_message, encode_message};

    use super::*;
    use crate::catalog::NodeRecord;
    use crate::encoding::Protobuf;

    const UUID: Uuid = Uuid::from_u128(1);

    fn create_state() -> CatalogState {
        CatalogState::new([(1, NodeRecord::default())].into(), vec![1])
    }

    fn build_creation() -> Command {
        Command::CreateCollection {
            uuid: UUID,
            spec: Protobuf(CollectionSpec::default()),
            shard_voters: vec![vec![1]],
        }
    }

    fn build_keyed_creation() -> Command {
        KeyedCommand::wrap_command(Some([7; 16]), Some(UUID), build_creation())
    }

    fn apply_change(state: CatalogState, command: Command) -> CatalogState {
        state.apply_command(command).unwrap().unwrap()
    }

    fn create_and_delete_collection(state: CatalogState, creation: Command) -> CatalogState {
        let activation = Command::ActivateCollection(UUID);
        let commands = [creation, activation, Command::DeleteCollection(UUID)];
        commands.into_iter().fold(state, apply_change)
    }

    #[test]
    fn records_are_encoded_and_expire_by_version() {
        let state = create_and_delete_collection(create_state(), build_keyed_creation());
        assert_eq!(decode_message(&encode_message(&state)).as_ref(), Ok(&state));
        assert_eq!(state.apply_command(build_keyed_creation()), Ok(None));
        let deletion_version = state.version;
        let state = apply_change(state, Command::ExpireRetryRecords(deletion_version - 1));
        assert!(state.extension.retry_records.requests.is_empty());
        let state = apply_change(state, Command::ExpireRetryRecords(deletion_version));
        assert!(state.extension.retry_records.is_empty());
    }

    #[test]
    fn retry_restarts_an_aborted_creation() {
        let abort = Command::AbortCreation(UUID);
        let commands = [build_keyed_creation(), abort, build_keyed_creation()];
        let state = commands.into_iter().fold(create_state(), apply_change);
        assert_eq!(state.collections.len(), 1);
    }

    #[test]
    fn aborted_creation_keeps_the_records_of_other_requests() {
        let binding = Command::Keyed(KeyedCommand {
            request_id: [8; 16],
            collection_uuid: Some(UUID),
            command: None,
        });
        for creation in [build_creation(), build_keyed_creation()] {
            let commands = [creation, binding.clone(), Command::AbortCreation(UUID)];
            let state = commands.into_iter().fold(create_state(), apply_change);
            let request_ids = state.extension.retry_records.requests.into_keys();
            assert_eq!(Vec::from_iter(request_ids), [[8; 16]]);
        }
    }

    #[test]
    fn cluster_version_2_has_no_records() {
        let mut state = create_state();
        state.extension.cluster_version = CLUSTER_VERSION_2;
        assert!(state.apply_command(build_keyed_creation()).is_err());
        let state = create_and_delete_collection(state, build_creation());
        assert!(state.extension.retry_records.is_empty());
    }
}
