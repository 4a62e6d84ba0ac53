//! Merging of session tokens, and their text form for HTTP headers.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use prost::Message;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, ReadRequest, SessionToken};

const VERSION_PREFIX: &str = "v1.";

/// Without a checksum, a truncated or altered token could name an earlier position.
fn compute_checksum(message: &[u8]) -> [u8; 4] {
    (xxh3_64(message) as u32).to_le_bytes()
}

/// Raises each shard's log index in `positions` to that in `other`.
pub fn advance_positions(positions: &mut BTreeMap<u32, u64>, other: &BTreeMap<u32, u64>) {
    for (&shard_index, &log_index) in other {
        let position = positions.entry(shard_index).or_default();
        *position = log_index.max(*position);
    }
}

impl SessionToken {
    /// Creates a token that covers one shard through `log_index`.
    pub fn new(collection_uuid: impl Into<String>, shard_index: u32, log_index: u64) -> Self {
        Self {
            collection_uuid: collection_uuid.into(),
            positions: [(shard_index, log_index)].into(),
            ..Self::default()
        }
    }

    /// Creates a token of no collection, which makes a read linearizable, also among other tokens.
    pub fn for_linearizable_reads() -> Self {
        Self {
            collection_uuid: "unknown".to_owned(),
            ..Self::default()
        }
    }

    /// Records that the position of `shard_index` is from the override of `epoch`, unless that is 0.
    pub fn set_override_epoch(&mut self, shard_index: u32, epoch: u64) {
        if epoch > 0 && self.positions.contains_key(&shard_index) {
            self.override_epochs.insert(shard_index, epoch);
        }
    }

    /// Records that the positions of all shards but `shard_index` follow the override of `epoch`,
    /// unless that is 0.
    pub fn set_dependency_epoch(&mut self, shard_index: u32, epoch: u64) {
        let indexes = self
            .positions
            .keys()
            .filter(|&&index| index != shard_index && epoch > 0);
        (self.layout_epochs).extend(indexes.map(|&index| (index, epoch)));
    }

    /// Advances each position to that of `other`. Positions in different collections are
    /// unrelated, so a token with another `collection_uuid` replaces this one.
    pub fn merge(&mut self, other: &Self) {
        if other.positions.is_empty() {
            return;
        }
        if self.collection_uuid != other.collection_uuid {
            self.clone_from(other);
        }
        advance_positions(&mut self.positions, &other.positions);
        advance_positions(&mut self.override_epochs, &other.override_epochs);
        advance_positions(&mut self.layout_epochs, &other.layout_epochs);
    }

    fn parse_text(text: &str) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD
            .decode(text.strip_prefix(VERSION_PREFIX)?)
            .ok()?;
        let (message, checksum) = bytes.split_last_chunk()?;
        if *checksum != compute_checksum(message) {
            return None;
        }
        Self::decode(message).ok()
    }
}

impl ReadRequest {
    /// Returns whether the read only describes its target, as monitoring does.
    pub fn is_describe(&self) -> bool {
        matches!(
            self.operation,
            Some(crate::read_request::Operation::Describe(_))
        )
    }

    /// Returns the highest position that the request's tokens have for a shard, or `None` if the
    /// read must be linearizable there.
    pub fn get_token_position(&self, collection_uuid: &str, shard_index: u32) -> Option<u64> {
        // Such a token may be of a successor, whose deletion of this collection a replica can miss.
        let is_foreign =
            |token: &SessionToken| !["", collection_uuid].contains(&&*token.collection_uuid);
        if self.tokens.iter().any(is_foreign) {
            return None;
        }
        self.tokens
            .iter()
            .filter(|token| token.collection_uuid == collection_uuid)
            .filter_map(|token| token.positions.get(&shard_index).copied())
            .max()
    }

    /// Returns the epoch of the last override of a shard that the request's tokens have seen, or 0.
    pub fn get_token_override_epoch(&self, shard_index: u32) -> u64 {
        let epochs = (self.tokens.iter()).flat_map(|token| token.override_epochs.get(&shard_index));
        epochs.copied().fold(0, u64::max)
    }

    /// Like [`Self::get_token_override_epoch`], for the `layout_epochs`.
    pub fn get_token_layout_epoch(&self, shard_index: u32) -> u64 {
        let epochs = (self.tokens.iter()).flat_map(|token| token.layout_epochs.get(&shard_index));
        epochs.copied().fold(0, u64::max)
    }
}

impl fmt::Display for SessionToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = self.encode_to_vec();
        bytes.extend(compute_checksum(&bytes));
        write!(
            formatter,
            "{VERSION_PREFIX}{}",
            URL_SAFE_NO_PAD.encode(bytes)
        )
    }
}

impl FromStr for SessionToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::parse_text(text)
            .ok_or_else(|| Error::invalid_argument(format!("session token {text:?} is malformed")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_keeps_the_maximum_of_each_shard() {
        let mut token = SessionToken::default();
        for (shard_index, log_index) in [(0, 9), (1, 4), (0, 5)] {
            token.merge(&SessionToken::new("a", shard_index, log_index));
        }
        token.merge(&SessionToken::default());
        assert_eq!(token.positions, [(0, 9), (1, 4)].into());
        token.merge(&SessionToken::new("b", 0, 1));
        assert_eq!(token, SessionToken::new("b", 0, 1));
    }

    #[test]
    fn token_of_another_collection_makes_a_read_linearizable() {
        let mut request = ReadRequest {
            tokens: vec![
                SessionToken::new("a", 0, 5),
                SessionToken::new("a", 0, 7),
                SessionToken::default(),
            ],
            ..ReadRequest::default()
        };
        assert_eq!(request.get_token_position("a", 0), Some(7));
        assert_eq!(request.get_token_position("a", 1), None);
        request.tokens.push(SessionToken::new("b", 0, 99));
        assert_eq!(request.get_token_position("a", 0), None);
    }
}
