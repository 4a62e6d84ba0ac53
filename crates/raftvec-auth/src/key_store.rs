//! The keys that a node accepts, and the format of their file.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, anyhow, ensure};
use arc_swap::ArcSwap;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use raftvec_api::{Error, ErrorCode, Result};

use crate::permissions::Permissions;

/// Keys are looked up by cryptographic hash, so the time of a lookup reveals nothing about them.
pub(crate) type KeyHash = blake3::Hash;

/// The current API keys. A new store accepts none.
#[derive(Default)]
pub struct KeyStore {
    keys: ArcSwap<HashMap<KeyHash, KeyState>>,
    error_count: AtomicUsize,
}

/// The contents of a key file. An invalid line grants nothing and has no effect on the others, so
/// an error never keeps a removed key valid.
#[derive(Default)]
pub struct KeySet {
    keys: HashMap<KeyHash, KeyState>,
    /// One message for each invalid line. No message contains a key.
    pub errors: Vec<String>,
}

impl KeySet {
    /// Parses the text of a key file.
    pub fn parse(file_text: &str) -> Self {
        let lines: Vec<_> = (1_usize..)
            .zip(file_text.lines().map(str::trim))
            .filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
            .collect();
        if lines.is_empty() {
            return Self::from_error("the file has no key".to_owned());
        }
        let (mut key_set, mut seen_hashes) = (Self::default(), HashSet::new());
        for &(line_number, line) in &lines {
            let (key, json) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
            let hash = blake3::hash(key.as_bytes());
            let permissions = if seen_hashes.insert(hash) {
                parse_permissions(key, json, lines.len() == 1)
            } else {
                Err(anyhow!("the key repeats, so none of its lines is used"))
            };
            match permissions {
                Ok(permissions) => key_set.keys.insert(hash, KeyState::new(permissions)),
                Err(error) => {
                    let message = format!("line {line_number}: {error:#}");
                    key_set.errors.push(message);
                    key_set.keys.remove(&hash)
                }
            };
        }
        key_set
    }

    /// Creates the set of a file that cannot be used at all.
    pub fn from_error(message: String) -> Self {
        Self {
            keys: HashMap::new(),
            errors: vec![message],
        }
    }

    /// Returns whether the set has no valid key.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }
}

pub(crate) struct KeyState {
    pub permissions: Permissions,
    rate_limiter: Option<DefaultDirectRateLimiter>,
}

impl KeyStore {
    /// Replaces all keys, also for existing [`Caller`]s.
    ///
    /// [`Caller`]: crate::Caller
    pub fn replace_keys(&self, key_set: KeySet) {
        self.error_count.store(key_set.errors.len(), Relaxed);
        self.keys.store(Arc::new(key_set.keys));
    }

    /// Returns the number of errors in the key file that is in use.
    pub fn get_error_count(&self) -> usize {
        self.error_count.load(Relaxed)
    }

    /// Calls `inspect` with the current state of a key.
    pub(crate) fn inspect_key<T>(
        &self,
        hash: &KeyHash,
        inspect: impl FnOnce(&KeyState) -> Result<T>,
    ) -> Result<T> {
        let keys = self.keys.load();
        let state = keys
            .get(hash)
            .ok_or_else(|| Error::new(ErrorCode::Unauthenticated, "the API key is not valid"))?;
        inspect(state)
    }
}

/// Among several keys a bare one is refused, so that an omission cannot create an admin key.
fn parse_permissions(key: &str, json: &str, is_only_line: bool) -> anyhow::Result<Permissions> {
    ensure!(
        key.bytes().all(|byte| byte.is_ascii_graphic()) && !key.contains("{\""),
        "expected a key of printable ASCII characters, then a space before its permissions"
    );
    if json.is_empty() && is_only_line {
        return Ok(Permissions::UNRESTRICTED);
    }
    // Anything else could be a second key, which the parser's error would quote.
    ensure!(
        json.trim_start().starts_with('{'),
        r#"expected permissions such as {{"role": "admin"}} after the key"#
    );
    serde_json::from_str(json).context("the permissions are invalid")
}

impl KeyState {
    fn new(permissions: Permissions) -> Self {
        let quota = permissions.max_requests_per_s.map(Quota::per_second);
        Self {
            permissions,
            rate_limiter: quota.map(RateLimiter::direct),
        }
    }

    /// Counts `query_count` queries, of which `prepaid_count` are counted already.
    pub fn count_queries(&self, query_count: usize, prepaid_count: usize) -> Result<()> {
        let (Some(limiter), Some(limit)) =
            (&self.rate_limiter, self.permissions.max_requests_per_s)
        else {
            return Ok(());
        };
        // No retry of such a request could succeed.
        if query_count > limit.get() as usize {
            return Err(Error::invalid_argument(format!(
                "the request has {query_count} queries, one for each search and shard key, but the API key's max_requests_per_s is {limit}; split the request"
            )));
        }
        let count = NonZeroU32::new(query_count.saturating_sub(prepaid_count) as u32);
        match count.map(|count| limiter.check_n(count)) {
            None | Some(Ok(Ok(()))) => Ok(()),
            _ => Err(Error::rate_limited(limit.get())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_line_grants_nothing_and_its_error_quotes_no_key() {
        for (text, expected_fragment) in [
            ("\r\n#SECRET\n", "no key"),
            ("SECRET1\nSECRET2", "line 1: expected permissions"),
            ("SECRET1 \"SECRET2\"", "line 1: expected permissions"),
            ("SECRET\n{\"role\":\"read-only\"}", "line 1"),
            (r#"{"role":"read-only"}"#, "expected a key"),
            (r#"SECRET{"role":"read-only"}"#, "then a space"),
            ("SECRETé", "ASCII"),
            ("SECRET {}", "missing field `role`"),
            (r#"SECRET {"role": "root"}"#, "`root`"),
            (r#"SECRET {"role": "admin", "tenant": ["a"]}"#, "`tenant`"),
            (r#"SECRET {"role": "admin", "tenants": null}"#, "null"),
            (r#"SECRET {"role": "admin", "tenants": []}"#, "one or more"),
            (r#"SECRET {"role": "admin", "tenants": [""]}"#, "non-empty"),
            (r#"SECRET1 {"role": "admin"}SECRET2"#, "trailing"),
            (
                "SECRET {\"role\": \"admin\"}\n\nSECRET {\"role\": \"read-only\"}",
                "line 3: the key repeats",
            ),
        ] {
            let key_set = KeySet::parse(text);
            let message = key_set.errors.join("; ");
            assert!(key_set.is_empty(), "{text}");
            assert!(message.contains(expected_fragment), "{text}: {message}");
            assert!(!message.contains("SECRET"), "{message}");
        }
    }

    #[test]
    fn removed_key_is_revoked_despite_an_error_on_another_line() {
        let store = KeyStore::default();
        let is_valid = |key: &str| {
            let hash = blake3::hash(key.as_bytes());
            store.inspect_key(&hash, |_| Ok(())).is_ok()
        };
        let format_line = |key, role| format!("{key} {{\"role\": \"{role}\"}}\n");
        let kept_line = format_line("kept", "admin");
        store.replace_keys(KeySet::parse(
            &(format_line("removed", "admin") + &kept_line),
        ));
        assert!(is_valid("removed") && store.get_error_count() == 0);
        store.replace_keys(KeySet::parse(&(format_line("new", "amdin") + &kept_line)));
        assert_eq!(
            ["removed", "new", "kept"].map(is_valid),
            [false, false, true]
        );
        assert_eq!(store.get_error_count(), 1);
    }
}
