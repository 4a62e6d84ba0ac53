//! The tenants that a read names, and the `shard_key` that its results carry.

use std::sync::Arc;

use raftvec_api::{Error, Result};
use raftvec_client::Session;
use serde::Deserialize;
use serde_json::Value;

use crate::context::Context;
use crate::json::bounded::Bounded;
use crate::json::record::ShardKeyJson;
use crate::json::{MAX_SHARD_KEY_COUNT, ShardKey};

type ShardKeysValue = Bounded<Value, { 64 << 10 }>;

/// One shard key or a list of them, without repetitions. Each has its JSON, so that an integer is
/// returned as an integer.
#[derive(Deserialize)]
#[serde(try_from = "ShardKeysValue")]
pub struct ShardKeys(Vec<(ShardKey, Value)>);

impl TryFrom<ShardKeysValue> for ShardKeys {
    type Error = String;

    fn try_from(Bounded(value): ShardKeysValue) -> Result<Self, String> {
        let values = match value {
            Value::Array(values) => values,
            value => vec![value],
        };
        if !(1..=MAX_SHARD_KEY_COUNT).contains(&values.len()) {
            return Err(format!(
                "the list has {} keys; expected 1 to {MAX_SHARD_KEY_COUNT}",
                values.len()
            ));
        }
        let mut keys = Vec::<(ShardKey, _)>::new();
        for value in values {
            if value.is_array() {
                return Err("a list of keys cannot contain a list".to_owned());
            }
            let key = ShardKey::try_from(Bounded(value.clone()))?;
            if keys.iter().all(|(other, _)| other.0 != key.0) {
                keys.push((key, value));
            }
        }
        Ok(Self(keys))
    }
}

/// The sessions of one request share its token.
pub struct TenantSession {
    pub session: Session,
    pub shard_key: ShardKeyJson,
}

/// A batch opens up to 100,000 sessions, and each has a copy of the names in the path and headers.
fn open_valid_session(context: &Context, key: Option<ShardKey>) -> Result<Session> {
    let session = context.get_session(key)?;
    session.validate_target()?;
    Ok(session)
}

impl TenantSession {
    /// Fails unless the API key may read every tenant.
    pub fn open_all(context: &Context, keys: Option<ShardKeys>) -> Result<Vec<Self>> {
        let Some(ShardKeys(keys)) = keys else {
            let session = open_valid_session(context, None)?;
            let tenant = Some(session.get_tenant()).filter(|name| !name.is_empty());
            let shard_key = tenant.map(|name| Arc::new(name.into()));
            return Ok(vec![Self { session, shard_key }]);
        };
        let sessions = keys.into_iter().map(|(key, json)| {
            Ok(Self {
                session: open_valid_session(context, Some(key))?,
                shard_key: Some(Arc::new(json)),
            })
        });
        sessions.collect()
    }

    /// For a route that addresses items by id, which is unique only within a tenant.
    pub fn open_one(context: &Context, keys: Option<ShardKeys>) -> Result<Self> {
        match &keys {
            Some(ShardKeys(keys)) if keys.len() > 1 => Err(Error::invalid_argument(format!(
                "shard_key has {} keys; only a query takes more than one",
                keys.len()
            ))),
            _ => Ok(Self::open_all(context, keys)?.swap_remove(0)),
        }
    }
}
