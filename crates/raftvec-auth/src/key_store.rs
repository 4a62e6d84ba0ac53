//! The keys that a node accepts, and the format of their file.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, ensure};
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
}

pub(crate) struct KeyState {
    pub permissions: Permissions,
    rate_limiter: Option<DefaultDirectRateLimiter>,
}

impl KeyStore {
    /// Replaces all keys with those in the text of a key file, also for existing [`Caller`]s.
    /// After an error the previous keys remain. No error message contains a key.
    ///
    /// [`Caller`]: crate::Caller
    pub fn replace_keys(&self, file_text: &str) -> anyhow::Result<()> {
        let lines: Vec<_> = (1_usize..)
            .zip(file_text.lines().map(str::trim))
            .filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
            .collect();
        ensure!(!lines.is_empty(), "the file has no key");
        let mut keys = HashMap::new();
        for &(line_number, line) in &lines {
            let (hash, permissions) = parse_line(line, lines.len() == 1)
                .with_context(|| format!("line {line_number}"))?;
            let is_new = keys.insert(hash, KeyState::new(permissions)).is_none();
            ensure!(is_new, "line {line_number} repeats an earlier key");
        }
        self.keys.store(Arc::new(keys));
        Ok(())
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
fn parse_line(line: &str, is_only_line: bool) -> anyhow::Result<(KeyHash, Permissions)> {
    let (key, json) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
    ensure!(
        key.bytes().all(|byte| byte.is_ascii_graphic()) && !key.contains("{\""),
        "expected a key of printable ASCII characters, then a space before its permissions"
    );
    let hash = blake3::hash(key.as_bytes());
    if json.is_empty() && is_only_line {
        return Ok((hash, Permissions::UNRESTRICTED));
    }
    // Anything else could be a second key, which the parser's error would quote.
    ensure!(
        json.trim_start().starts_with('{'),
        r#"expected permissions such as {{"role": "admin"}} after the key"#
    );
    let permissions = serde_json::from_str(json).context("the permissions are invalid")?;
    Ok((hash, permissions))
}

impl KeyState {
    fn new(permissions: Permissions) -> Self {
        let quota = permissions.max_requests_per_s.map(Quota::per_second);
        Self {
            permissions,
            rate_limiter: quota.map(RateLimiter::direct),
        }
    }

    pub fn count_request(&self) -> Result<()> {
        match (&self.rate_limiter, self.permissions.max_requests_per_s) {
            (Some(limiter), Some(limit)) if limiter.check().is_err() => Err(Error::overloaded(
                format!("the API key exceeds its max_requests_per_s of {limit}"),
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_file_is_refused_without_quoting_a_key() {
        let store = KeyStore::default();
        store.replace_keys("previous").unwrap();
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
                "line 3 repeats",
            ),
        ] {
            let message = format!("{:#}", store.replace_keys(text).unwrap_err());
            assert!(message.contains(expected_fragment), "{text}: {message}");
            assert!(!message.contains("SECRET"), "{message}");
        }
        let previous_hash = blake3::hash(b"previous");
        assert_eq!(store.inspect_key(&previous_hash, |_| Ok(())), Ok(()));
    }
}
