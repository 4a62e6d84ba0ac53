//! Other names of collections.

use std::collections::BTreeMap;

use raftvec_api::alias_change::Kind;
use raftvec_api::limits::{MAX_ALIAS_COUNT, MAX_FORMER_ALIAS_COUNT};
use raftvec_api::{
    AliasChange, CLUSTER_VERSION_5, Error, FormerCollection, Result, UpdateAliasesRequest,
};
use uuid::Uuid;

use super::CatalogState;

impl CatalogState {
    /// A rename is not idempotent, so the command needs a request id.
    pub(super) fn update_aliases(&mut self, request: UpdateAliasesRequest) -> Result<()> {
        let histories = self.extension.retry_records.alias_histories.values();
        if histories
            .map(|history| history.collections.len())
            .sum::<usize>()
            >= MAX_FORMER_ALIAS_COUNT
        {
            return Err(Error::overloaded(format!(
                "the catalog has reached its limit of {MAX_FORMER_ALIAS_COUNT} recently changed aliases"
            )));
        }
        let previous_aliases = self.extension.aliases.clone();
        for AliasChange { alias, kind } in request.changes {
            match (kind, self.extension.aliases.remove(&alias)) {
                (None, _) => {}
                (Some(Kind::Collection(collection)), _) => self.insert_alias(alias, collection)?,
                (Some(Kind::NewName(name)), Some(collection)) => {
                    self.insert_alias(name, collection)?
                }
                (Some(Kind::NewName(_)), None) => {
                    return Err(Error::not_found(format!("alias {alias:?} does not exist")));
                }
            }
        }
        self.record_former_collections(previous_aliases);
        Ok(())
    }

    /// Must precede the removal of the collection `uuid`.
    pub(super) fn remove_collection_aliases(&mut self, uuid: Uuid) {
        let previous_aliases = self.extension.aliases.clone();
        (self.extension.aliases).retain(|_, name| {
            (self.collections.get(name)).is_none_or(|record| record.uuid != uuid)
        });
        self.record_former_collections(previous_aliases);
    }

    /// Records each collection that has lost one of `previous_aliases`. Its shards must refuse
    /// that alias, and may have the results of keyed writes.
    fn record_former_collections(&mut self, previous_aliases: BTreeMap<String, String>) {
        for (alias, name) in previous_aliases {
            if self.extension.aliases.get(&alias) != Some(&name)
                && let Some(record) = self.collections.get(&name)
            {
                self.record_former_collection(alias, name, record.uuid.to_string());
            }
        }
    }

    fn record_former_collection(&mut self, alias: String, name: String, uuid: String) {
        if self.extension.cluster_version >= CLUSTER_VERSION_5 {
            let histories = &mut self.extension.retry_records.alias_histories;
            let collections = &mut histories.entry(alias).or_default().collections;
            collections.retain(|former| former.uuid != uuid);
            collections.push(FormerCollection {
                name,
                uuid,
                topology_version: self.version + 1,
            });
        }
    }

    fn insert_alias(&mut self, alias: String, collection: String) -> Result<()> {
        if self.find_collection(&collection)?.is_creating {
            return Err(Error::failed_precondition(format!(
                "collection {collection:?} is still being created or restored"
            )));
        }
        if self.collections.contains_key(&alias) {
            return Err(Error::already_exists(format!(
                "alias {alias:?} is the name of a collection"
            )));
        }
        // Its shards could still answer a router that has it cached.
        if self.tombstones.contains_key(&alias) {
            return Err(Error::unavailable(format!(
                "collection {alias:?} is being deleted"
            )));
        }
        if self.extension.aliases.len() >= MAX_ALIAS_COUNT {
            return Err(Error::invalid_argument(format!(
                "the cluster has reached its limit of {MAX_ALIAS_COUNT} aliases"
            )));
        }
        // The retry of a write to a deleted collection of this name must not apply through the alias.
        if self
            .extension
            .retry_records
            .deleted_shards
            .contains_key(&alias)
        {
            self.record_former_collection(alias.clone(), alias.clone(), String::new());
        }
        self.extension.aliases.insert(alias, collection);
        Ok(())
    }
}
