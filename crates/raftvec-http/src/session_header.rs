//! The session token in requests, and in every response that can reveal state, errors included.
//!
//! The header also carries the session's tokens of other collections. Without them, an old position
//! in a later response, such as a moved tenant's dependency, would replace the session's own.

use std::collections::BTreeMap;
use std::sync::Mutex;

use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use raftvec_api::{Result, SessionToken};
use raftvec_client::Session;

pub(crate) const SESSION_HEADER: &str = "x-raftvec-session";
/// These bound the tokens of other collections, and so the size of the header.
const MAX_OTHER_TOKEN_COUNT: usize = 16;
const MAX_OTHER_POSITION_COUNT: usize = 128;

/// What the token of a response consists of.
pub(crate) struct ResponseToken {
    pub session: Session,
    retained_tokens: Vec<SessionToken>,
    /// The session of each collection that a `lookup_from` names.
    lookup_sessions: Mutex<BTreeMap<String, Session>>,
}

impl ResponseToken {
    /// Returns the request's session for lookups in `collection`.
    pub fn open_lookup_session(&self, collection: &str) -> Session {
        let mut sessions = self.lookup_sessions.lock().expect("no holder panics");
        let open_session = || self.session.open_related_session(collection);
        (sessions
            .entry(collection.to_owned())
            .or_insert_with(open_session))
        .clone()
    }

    pub fn add_header(&self, response: &mut Response) {
        if let Some(text) = self.format_tokens() {
            let value = HeaderValue::try_from(text).expect("a token is ASCII");
            response.headers_mut().insert(SESSION_HEADER, value);
        }
    }

    fn format_tokens(&self) -> Option<String> {
        let sessions = self.lookup_sessions.lock().expect("no holder panics");
        if sessions.is_empty() {
            return Some(format_header(
                &self.session.get_token()?,
                &self.retained_tokens,
            ));
        }
        let mut token =
            (self.session.get_token()).unwrap_or_else(SessionToken::for_linearizable_reads);
        let mut other_tokens = self.retained_tokens.clone();
        for lookup_token in sessions.values().filter_map(Session::get_token) {
            let has_uuid =
                |known: &SessionToken| known.collection_uuid == lookup_token.collection_uuid;
            if lookup_token.positions.is_empty() {
                // The lookup has revealed the deletion of a collection, which no position covers.
                token = lookup_token;
                continue;
            }
            if has_uuid(&token) {
                token.merge(&lookup_token);
            }
            match other_tokens.iter_mut().find(|known| has_uuid(known)) {
                Some(known) => known.merge(&lookup_token),
                None => other_tokens.push(lookup_token),
            }
        }
        Some(format_header(&token, &other_tokens))
    }
}

/// Gives `session` the tokens in `headers`.
pub(crate) fn merge_request_tokens(
    headers: &HeaderMap,
    mut session: Session,
) -> Result<ResponseToken> {
    let RequestTokens { current, retained } = parse_request_tokens(headers)?;
    if has_overflowed(&retained) {
        session = session.with_linearizable_reads();
    } else if !retained.is_empty() {
        session = session.with_retained_tokens(retained.clone());
    }
    for token in &current {
        session.merge_token(token);
    }
    Ok(ResponseToken {
        session,
        retained_tokens: retained,
        lookup_sessions: Mutex::default(),
    })
}

struct RequestTokens {
    /// The token of each header value.
    current: Vec<SessionToken>,
    /// One merged token for each collection that the session has used.
    retained: Vec<SessionToken>,
}

fn parse_request_tokens(headers: &HeaderMap) -> Result<RequestTokens> {
    let mut current = Vec::new();
    let mut tokens_by_uuid = BTreeMap::<_, SessionToken>::new();
    for value in headers.get_all(SESSION_HEADER) {
        let list = String::from_utf8_lossy(value.as_bytes());
        let texts = list.split(',').map(str::trim);
        for text in texts.filter(|text| !text.is_empty()) {
            let (token, mut tokens) = SessionToken::parse_with_other_tokens(text)?;
            if !token.positions.is_empty() {
                tokens.push(token.clone());
            }
            current.push(token);
            for token in tokens {
                let entry = tokens_by_uuid.entry(token.collection_uuid.clone());
                entry
                    .and_modify(|known| known.merge(&token))
                    .or_insert(token);
            }
        }
    }
    Ok(RequestTokens {
        current,
        retained: tokens_by_uuid.into_values().collect(),
    })
}

/// Returns whether the session has discarded positions, so that its reads must stay linearizable.
fn has_overflowed(retained_tokens: &[SessionToken]) -> bool {
    retained_tokens
        .iter()
        .any(|token| token.positions.is_empty())
}

fn format_header(token: &SessionToken, retained_tokens: &[SessionToken]) -> String {
    let other_tokens =
        (retained_tokens.iter()).filter(|other| other.collection_uuid != token.collection_uuid);
    let mut other_tokens = Vec::from_iter(other_tokens.cloned());
    let position_count: usize = other_tokens.iter().map(|other| other.positions.len()).sum();
    if has_overflowed(retained_tokens)
        || other_tokens.len() > MAX_OTHER_TOKEN_COUNT
        || position_count > MAX_OTHER_POSITION_COUNT
    {
        other_tokens = vec![SessionToken::for_linearizable_reads()];
    }
    token.format_with_other_tokens(other_tokens)
}
