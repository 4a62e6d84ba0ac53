//! Points in responses, and the selectors that choose their parts.

use std::sync::Arc;

use raftvec_api::{Describe, Error, Hit, Item, ItemPage, Projection, Result, Vector};
use raftvec_client::Session;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::Value;
use serde_json::value::RawValue;

use super::PointId;
use super::bounded::Bounded;
use super::output::PackedVector;

pub type WithPayload = Option<Bounded<PayloadSelector>>;
pub type WithVector = Option<Bounded<VectorSelector>>;

#[derive(Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "expected a boolean, a list of keys, {include} or {exclude}"
)]
pub enum PayloadSelector {
    All(bool),
    Keys(Vec<String>),
    Include { include: Vec<String> },
    Exclude { exclude: Vec<String> },
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a boolean or a list of vector names")]
pub enum VectorSelector {
    All(bool),
    Generations(Vec<String>),
}

/// The parts of each item that a request asks for.
pub struct Selection {
    payload: Arc<PayloadSelector>,
    vectors: VectorSelector,
}

impl Selection {
    pub fn new(
        with_payload: WithPayload,
        with_vector: WithVector,
        has_payload_by_default: bool,
    ) -> Self {
        Self {
            payload: Arc::new(
                with_payload.map_or(PayloadSelector::All(has_payload_by_default), |selector| {
                    selector.0
                }),
            ),
            vectors: with_vector.map_or(VectorSelector::All(false), |selector| selector.0),
        }
    }

    /// Refuses a misspelled name in `with_vector`, which would look like items without that vector.
    pub async fn check_generations(&self, session: &Session) -> Result<()> {
        let VectorSelector::Generations(names) = &self.vectors else {
            return Ok(());
        };
        let generations = Box::pin(session.describe(Describe::default()))
            .await?
            .generations;
        let specs = generations.iter().flat_map(|status| &status.spec);
        match names
            .iter()
            .find(|name| specs.clone().all(|spec| spec.name != **name))
        {
            Some(name) => Err(Error::not_found(format!(
                "with_vector: generation {name:?} does not exist"
            ))),
            None => Ok(()),
        }
    }

    pub fn to_projection(&self) -> Projection {
        Projection {
            payload: !matches!(*self.payload, PayloadSelector::All(false)),
            vectors: !matches!(self.vectors, VectorSelector::All(false)),
        }
    }

    pub fn format_item(&self, mut item: Item) -> Record {
        if let VectorSelector::Generations(names) = &self.vectors {
            item.vectors
                .retain(|vector| names.contains(&vector.generation));
        }
        let projection = self.to_projection();
        Record {
            id: item.id.map(PointId),
            version: item.version,
            score: None,
            payload: projection.payload.then(|| SelectedPayload {
                json: item.payload,
                selector: self.payload.clone(),
            }),
            vector: projection.vectors.then_some(ItemVectors(item.vectors)),
        }
    }

    pub fn format_hit(&self, hit: Hit) -> Record {
        Record {
            score: Some(hit.score),
            ..self.format_item(hit.item.unwrap_or_default())
        }
    }

    pub fn format_page(&self, page: ItemPage) -> RecordPage {
        RecordPage {
            points: page
                .items
                .into_iter()
                .map(|item| self.format_item(item))
                .collect(),
            next_page_offset: page.next_id.map(PointId),
        }
    }
}

#[derive(Serialize)]
pub struct Record {
    id: Option<PointId>,
    version: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    score: Option<f32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<SelectedPayload>,
    #[serde(skip_serializing_if = "Option::is_none")]
    vector: Option<ItemVectors>,
}

/// Returns about the number of bytes that `records` occupy.
pub fn measure_records(records: &[Record]) -> usize {
    let payloads = records.iter().flat_map(|record| &record.payload);
    let vectors = records
        .iter()
        .flat_map(|record| &record.vector)
        .flat_map(|vectors| &vectors.0);
    size_of_val(records)
        + payloads.map(|payload| payload.json.len()).sum::<usize>()
        + vectors.map(|vector| vector.values.len()).sum::<usize>()
}

#[derive(Serialize)]
pub struct RecordPage {
    pub points: Vec<Record>,
    next_page_offset: Option<PointId>,
}

struct SelectedPayload {
    json: bytes::Bytes,
    selector: Arc<PayloadSelector>,
}

impl Serialize for SelectedPayload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::Error;
        let json: &[u8] = if self.json.is_empty() {
            b"{}"
        } else {
            &self.json
        };
        let (keys, keeps_listed_keys) = match &*self.selector {
            PayloadSelector::All(_) => {
                let payload: &RawValue = serde_json::from_slice(json).map_err(S::Error::custom)?;
                return payload.serialize(serializer);
            }
            PayloadSelector::Keys(keys) | PayloadSelector::Include { include: keys } => {
                (keys, true)
            }
            PayloadSelector::Exclude { exclude: keys } => (keys, false),
        };
        let mut payload: Value = serde_json::from_slice(json).map_err(S::Error::custom)?;
        prune_payload(
            &mut payload,
            &Vec::from_iter(keys.iter().map(String::as_str)),
            keeps_listed_keys,
        );
        payload.serialize(serializer)
    }
}

/// Keeps only, or removes, the values at the dotted `paths`.
fn prune_payload(value: &mut Value, paths: &[&str], keeps_listed_keys: bool) {
    match value {
        Value::Array(elements) => elements
            .iter_mut()
            .for_each(|element| prune_payload(element, paths, keeps_listed_keys)),
        Value::Object(fields) => fields.retain(|name, field| {
            let suffixes = paths
                .iter()
                .filter_map(|path| path.strip_prefix(name.as_str()))
                .map(|suffix| suffix.trim_start_matches("[]"));
            if suffixes.clone().any(str::is_empty) {
                return keeps_listed_keys;
            }
            let nested_paths =
                Vec::from_iter(suffixes.filter_map(|suffix| suffix.strip_prefix('.')));
            if nested_paths.is_empty() || !(field.is_object() || field.is_array()) {
                return !keeps_listed_keys;
            }
            prune_payload(field, &nested_paths, keeps_listed_keys);
            true
        }),
        _ => {}
    }
}

/// A bare list for the unnamed generation, and otherwise an object keyed by generation.
struct ItemVectors(Vec<Vector>);

impl Serialize for ItemVectors {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vector::serialize_by_generation(&self.0, PackedVector, serializer)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn payload_paths_select_nested_fields() {
        let payload = json!({"a": {"b": 1, "c": 2}, "ab": 3, "list": [{"x": 1, "y": 2}], "z": 4});
        let paths = ["a.b", "list[].x", "z"];
        let (mut included, mut excluded) = (payload.clone(), payload);
        prune_payload(&mut included, &paths, true);
        prune_payload(&mut excluded, &paths, false);
        assert_eq!(included, json!({"a": {"b": 1}, "list": [{"x": 1}], "z": 4}));
        assert_eq!(
            excluded,
            json!({"a": {"c": 2}, "ab": 3, "list": [{"y": 2}]})
        );
    }
}
