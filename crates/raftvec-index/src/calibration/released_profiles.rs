//! Serializes the profiles that releases 0.1.0 and 0.2.0 have. The root's extension holds all.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{FittedProfile, Profiles, find_k_index};

const RELEASED_KS: [usize; 4] = [1, 10, 100, 1000];

pub fn serialize<S: Serializer>(profiles: &Profiles, serializer: S) -> Result<S::Ok, S::Error> {
    RELEASED_KS
        .map(|k| profiles[find_k_index(k)])
        .serialize(serializer)
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Profiles, D::Error> {
    let released = <[Option<FittedProfile>; RELEASED_KS.len()]>::deserialize(deserializer)?;
    let mut profiles = Profiles::default();
    for (k, profile) in RELEASED_KS.into_iter().zip(released) {
        profiles[find_k_index(k)] = profile;
    }
    Ok(profiles)
}
