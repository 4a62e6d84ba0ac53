//! Other names of collections.

use raftvec_api::alias_change::Kind;
use raftvec_api::limits::MAX_ALIAS_COUNT;
use raftvec_api::{AliasChange, Error, Result, UpdateAliasesRequest};

use super::CatalogState;

impl CatalogState {
    /// A rename is not idempotent, so the command needs a request id.
    pub(super) fn update_aliases(&mut self, request: UpdateAliasesRequest) -> Result<()> {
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
        Ok(())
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
        self.extension.aliases.insert(alias, collection);
        Ok(())
    }
}
