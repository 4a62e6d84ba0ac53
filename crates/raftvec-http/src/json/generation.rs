//! Generations, which Qdrant calls named vectors.

use raftvec_api::{GenerationSpec, GenerationStatus, Metric};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Ignored, Unsupported};

#[derive(Deserialize, Serialize)]
enum Distance {
    Cosine,
    Dot,
    Euclid,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Datatype {
    Float32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
pub struct VectorParameters {
    size: u32,
    distance: Distance,
    datatype: Option<Datatype>,
    multivector_config: Unsupported,
    hnsw_config: Ignored,
    quantization_config: Ignored,
    on_disk: Ignored,
    memory: Ignored,
}

impl VectorParameters {
    pub fn into_spec(self, name: String) -> GenerationSpec {
        let metric = match self.distance {
            Distance::Cosine => Metric::Cosine,
            Distance::Dot => Metric::Dot,
            Distance::Euclid => Metric::Euclidean,
        };
        GenerationSpec {
            name,
            dimension: self.size,
            metric: metric.into(),
        }
    }
}

/// Qdrant's Python client rejects any other field in this object.
pub fn format_parameters(spec: &GenerationSpec) -> Value {
    let distance = match spec.metric() {
        Metric::Cosine => Distance::Cosine,
        Metric::Dot => Distance::Dot,
        Metric::Euclidean => Distance::Euclid,
    };
    json!({"size": spec.dimension, "distance": distance})
}

/// Formats each generation's parameters and coverage, keyed by its name.
pub fn format_coverage(generations: &[GenerationStatus]) -> Value {
    let entries = generations.iter().filter_map(|status| {
        let spec = status.spec.as_ref()?;
        let mut entry = format_parameters(spec);
        entry["active"] = status.active.into();
        entry["missing_count"] = status.missing_count.into();
        entry["unlinked_count"] = status.unlinked_count.into();
        Some((spec.name.clone(), entry))
    });
    entries.collect()
}
