//! Serializes the profiles that releases 0.1.0 and 0.2.0 have. The root's extension holds all.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{DistanceGrowth, FittedProfile, MarginProfile, Profiles, find_k_index};

const RELEASED_KS: [usize; 4] = [1, 10, 100, 1000];

#[derive(Serialize, Deserialize)]
struct ReleasedProfile {
    margins: MarginProfile,
    mean_width: f32,
    recall: f32,
}

impl ReleasedProfile {
    fn from_fitted(profile: FittedProfile) -> Self {
        Self {
            margins: profile.margins,
            mean_width: profile.mean_width,
            recall: profile.recall,
        }
    }

    /// Estimates the growth limit, which those releases did not measure. The near margin reaches
    /// the end of a typical row's narrowest beam, so it spans about two units of the rank's logarithm.
    fn convert_to_fitted(self, k: usize) -> FittedProfile {
        let from_mean = (1.0 + self.margins.near_margin).max(1.0);
        FittedProfile {
            margins: self.margins,
            mean_width: self.mean_width,
            recall: self.recall,
            growth_limit: DistanceGrowth {
                from_nearest: from_mean.powf((k as f32).ln() / 2.0),
                from_mean,
            },
            distant_growth_limit: None,
        }
    }
}

pub fn serialize<S: Serializer>(profiles: &Profiles, serializer: S) -> Result<S::Ok, S::Error> {
    RELEASED_KS
        .map(|k| profiles[find_k_index(k)].map(ReleasedProfile::from_fitted))
        .serialize(serializer)
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Profiles, D::Error> {
    let released = <[Option<ReleasedProfile>; RELEASED_KS.len()]>::deserialize(deserializer)?;
    let mut profiles = Profiles::default();
    for (k, profile) in RELEASED_KS.into_iter().zip(released) {
        profiles[find_k_index(k)] = profile.map(|profile| profile.convert_to_fitted(k));
    }
    Ok(profiles)
}
