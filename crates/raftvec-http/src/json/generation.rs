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
    Float16,
}

/// Qdrant refuses its third placement, `pinned`, for vectors too.
#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum Memory {
    Cold,
    Cached,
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
    on_disk: Option<bool>,
    /// Overrides `on_disk`.
    memory: Option<Memory>,
    /// Not a field of Qdrant.
    model: Option<String>,
}

impl VectorParameters {
    pub fn into_spec(self, name: String) -> GenerationSpec {
        let metric = match self.distance {
            Distance::Cosine => Metric::Cosine,
            Distance::Dot => Metric::Dot,
            Distance::Euclid => Metric::Euclidean,
        };
        let datatype = match self.datatype {
            None | Some(Datatype::Float32) => raftvec_api::Datatype::Float32,
            Some(Datatype::Float16) => raftvec_api::Datatype::Float16,
        };
        GenerationSpec {
            name,
            dimension: self.size,
            metric: metric.into(),
            on_disk: (self.memory)
                .map_or(self.on_disk == Some(true), |memory| memory == Memory::Cold),
            datatype: datatype.into(),
            model: self.model.unwrap_or_default(),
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
    let mut parameters = json!({"size": spec.dimension, "distance": distance});
    if spec.on_disk {
        parameters["on_disk"] = true.into();
    }
    if spec.datatype() == raftvec_api::Datatype::Float16 {
        parameters["datatype"] = "float16".into();
    }
    parameters
}

/// Formats each generation's parameters and coverage, keyed by its name.
pub fn format_coverage(generations: &[GenerationStatus]) -> Value {
    let entries = generations.iter().filter_map(|status| {
        let spec = status.spec.as_ref()?;
        let mut entry = format_parameters(spec);
        if !spec.model.is_empty() {
            entry["model"] = spec.model.as_str().into();
        }
        entry["active"] = status.active.into();
        entry["missing_count"] = status.missing_count.into();
        entry["unlinked_count"] = status.unlinked_count.into();
        Some((spec.name.clone(), entry))
    });
    entries.collect()
}
