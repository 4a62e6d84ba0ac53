//! The session token in requests, and in every response that can reveal state, errors included.

use std::collections::BTreeMap;
use std::sync::Mutex;

use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use raftvec_api::Result;
use raftvec_client::Session;

pub(crate) const SESSION_HEADER: &str = "x-raftvec-session";

/// What the token of a response consists of.
pub(crate) struct ResponseToken {
    pub session: Session,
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
        let sessions = self.lookup_sessions.lock().expect("no holder panics");
        for token in sessions.values().filter_map(Session::get_token) {
            self.session.merge_other_token(&token);
        }
        if let Some(token) = self.session.get_token() {
            let value = HeaderValue::try_from(token.to_string()).expect("a token is ASCII");
            response.headers_mut().insert(SESSION_HEADER, value);
        }
    }
}

/// Gives `session` the tokens in `headers`.
pub(crate) fn merge_request_tokens(headers: &HeaderMap, session: Session) -> Result<ResponseToken> {
    for value in headers.get_all(SESSION_HEADER) {
        let list = String::from_utf8_lossy(value.as_bytes());
        for text in list
            .split(',')
            .map(str::trim)
            .filter(|text| !text.is_empty())
        {
            session.merge_token(&text.parse()?);
        }
    }
    Ok(ResponseToken {
        session,
        lookup_sessions: Mutex::default(),
    })
}
