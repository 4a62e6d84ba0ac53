//! Reserves a prefix for one collection and one kind of backup (journal 2030).
//!
//! The records cannot do that, because the first one exists only after a complete upload.

use bytes::Bytes;
use raftvec_api::{Error, ErrorCode, Result};

use super::Bucket;

const OWNER_OBJECT_NAME: &str = "raftvec-owner";

impl Bucket {
    /// Stores `owner` unless the prefix has an owner, and fails if that differs.
    pub(crate) async fn acquire_prefix(&self, owner: &str) -> Result<()> {
        let mut stored_owner = self.read_object(OWNER_OBJECT_NAME).await?;
        if stored_owner.is_none() {
            let bytes = Bytes::from(owner.to_owned());
            match self.create_object(OWNER_OBJECT_NAME, bytes).await {
                Err(error) if error.code() == ErrorCode::AlreadyExists => {
                    stored_owner = self.read_object(OWNER_OBJECT_NAME).await?;
                }
                result => return result,
            }
        }
        let (url, stored_owner) = (&self.url, stored_owner.unwrap_or_default());
        if stored_owner == owner {
            return Ok(());
        }
        Err(Error::failed_precondition(format!(
            "{url} is reserved for {:.400}, not for {owner}; use another prefix, or delete \
             {url}/{OWNER_OBJECT_NAME} if nothing uses this one",
            stored_owner.escape_ascii().to_string()
        )))
    }

    /// Removes the owner, which must be the caller.
    pub(crate) async fn release_prefix(&self) -> Result<()> {
        (self.remove_objects([OWNER_OBJECT_NAME.to_owned()].into_iter())).await
    }
}
