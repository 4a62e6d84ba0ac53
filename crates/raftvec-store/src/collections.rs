//! Deserializes persistent collections through the standard ones. Their own implementations
//! allocate for the stored length before they read an element, so a malformed length would panic.

use std::collections::{BTreeMap, BTreeSet};

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer};

pub(crate) fn deserialize_map<'de, D, K, V>(deserializer: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    BTreeMap::<K, V>::deserialize(deserializer).map(OrdMap::from_iter)
}

pub(crate) fn deserialize_set<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<OrdSet<String>, D::Error> {
    BTreeSet::<String>::deserialize(deserializer).map(OrdSet::from_iter)
}
