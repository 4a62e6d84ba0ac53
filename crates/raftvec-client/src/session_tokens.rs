//! The positions that a session has observed, in each collection that it has used.
//!
//! A response also has old positions of other shards, such as a moved tenant's dependencies. If the
//! session had discarded its own position of such a shard, the old one would stand in for it. The
//! tokens of earlier collections are therefore retained. See journal/3318-rust-session-lost-positions.md.

use raftvec_api::SessionToken;

/// These bound the retained tokens, and so the size of an HTTP header.
const MAX_OTHER_TOKEN_COUNT: usize = 16;
const MAX_OTHER_POSITION_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct SessionTokens {
    /// One for each collection UUID, until a response shows which collection is the current one.
    current: Vec<SessionToken>,
    /// One for each other collection.
    retained: Vec<SessionToken>,
    /// Positions have been discarded, so all further reads must be linearizable.
    has_overflowed: bool,
}

fn find_index(tokens: &[SessionToken], uuid: &str) -> Option<usize> {
    tokens
        .iter()
        .position(|token| token.collection_uuid == uuid)
}

fn copy_positions(token: &SessionToken) -> SessionToken {
    SessionToken {
        collection_uuid: token.collection_uuid.clone(),
        positions: token.positions.clone(),
        override_epochs: token.override_epochs.clone(),
        layout_epochs: token.layout_epochs.clone(),
        other_tokens: Vec::new(),
    }
}

impl SessionTokens {
    /// Returns the tokens for a read, or `None` if it must be linearizable.
    pub fn get_read_tokens(&self) -> Option<&[SessionToken]> {
        (!self.has_overflowed).then_some(&self.current)
    }

    pub fn list_current_uuids(&self) -> Vec<String> {
        Vec::from_iter(
            self.current
                .iter()
                .map(|token| token.collection_uuid.clone()),
        )
    }

    /// Makes the collection of `token` a current one, and retains its `other_tokens`.
    pub fn merge_token(&mut self, token: &SessionToken) {
        let uuid = &token.collection_uuid;
        if let Some(index) = find_index(&self.retained, uuid) {
            self.current.push(self.retained.remove(index));
        }
        match find_index(&self.current, uuid) {
            Some(index) => self.current[index].merge(token),
            None => self.current.push(copy_positions(token)),
        }
        (token.other_tokens.iter()).for_each(|other| self.retain_token(other));
    }

    /// Records the positions of `token` without making its collection a current one. A token without
    /// positions stands for discarded ones.
    pub fn retain_token(&mut self, token: &SessionToken) {
        let is_full = self.retained.len() == MAX_OTHER_TOKEN_COUNT;
        let mut tokens = self.current.iter_mut().chain(&mut self.retained);
        match tokens.find(|known| known.collection_uuid == token.collection_uuid) {
            _ if token.positions.is_empty() => self.has_overflowed = true,
            Some(known) => known.merge(token),
            None if is_full => self.has_overflowed = true,
            None => self.retained.push(copy_positions(token)),
        }
    }

    /// Records that the collection `uuid` has no successor among `earlier_uuids`.
    pub fn confirm_collection(&mut self, uuid: &str, earlier_uuids: &[String]) {
        for earlier_uuid in earlier_uuids.iter().filter(|&earlier| earlier != uuid) {
            let token =
                find_index(&self.current, earlier_uuid).map(|index| self.current.remove(index));
            if let Some(token) = token.filter(|token| !token.positions.is_empty()) {
                self.retain_token(&token);
            }
        }
    }

    /// Returns one token that has all positions, or that makes all reads linearizable.
    pub fn build_token(&self) -> Option<SessionToken> {
        let (mut token, unconfirmed) = match &self.current[..] {
            [] if self.retained.is_empty() && !self.has_overflowed => return None,
            [token] => (token.clone(), &[][..]),
            tokens => (SessionToken::for_linearizable_reads(), tokens),
        };
        let others =
            (self.retained.iter().chain(unconfirmed)).filter(|other| !other.positions.is_empty());
        token.other_tokens.extend(others.cloned());
        let position_counts = token.other_tokens.iter().map(|other| other.positions.len());
        if self.has_overflowed
            || token.other_tokens.len() > MAX_OTHER_TOKEN_COUNT
            || position_counts.sum::<usize>() > MAX_OTHER_POSITION_COUNT
        {
            token.other_tokens = vec![SessionToken::for_linearizable_reads()];
        }
        Some(token)
    }
}
