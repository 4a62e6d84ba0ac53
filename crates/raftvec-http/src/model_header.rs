//! The header in which a request names the models of its vectors. Qdrant's clients cannot add a
//! field to a body, but they can send a header.

use std::collections::BTreeMap;

use raftvec_api::write_request::Operation;
use raftvec_api::{
    ConditionalUpsert, Error, GenerationSpec, Result, Upsert, Vector, check_model_name,
    check_unique_keys,
};
use raftvec_resources::{Reservation, get_memory_budget};

use crate::json::parse_json;

pub const MODEL_HEADER: &str = "x-raftvec-model";
/// Routing, the log and its messages copy the name in each written vector.
const COPIES_PER_MODEL_NAME: usize = 7;

/// An empty name is no model.
pub enum ModelNames {
    Common(String),
    ByGeneration(BTreeMap<String, String>),
}

impl ModelNames {
    /// Parses a model's name, or a JSON object with one for each generation.
    pub fn parse(header: Option<&str>) -> Result<Self> {
        let parse_text = |text: &str| -> Result<Self> {
            if !text.starts_with('{') {
                return check_model_name(text).map(|()| Self::Common(text.to_owned()));
            }
            check_unique_keys(text.as_bytes())
                .map_err(|error| Error::invalid_argument(error.to_string()))?;
            let names: BTreeMap<String, String> = parse_json(text.as_bytes())?;
            names.values().try_for_each(|name| check_model_name(name))?;
            Ok(Self::ByGeneration(names))
        };
        parse_text(header.unwrap_or_default()).map_err(|error| error.add_context(MODEL_HEADER))
    }

    /// Refuses an unlisted generation, because a misspelled one would disable the check.
    pub fn get_model(&self, generation: &str) -> Result<&str> {
        match self {
            Self::Common(name) => Ok(name),
            Self::ByGeneration(names) => names.get(generation).map(String::as_str).ok_or_else(|| {
                Error::invalid_argument(format!(
                    "{MODEL_HEADER} does not list generation {generation:?}; list it with its model, or with \"\""
                ))
            }),
        }
    }

    /// Names the model of each vector that `operation` writes. The request's reservation covers only
    /// its body, so the result reserves the memory for these names.
    pub fn label_vectors(&self, operation: &mut Operation) -> Result<Option<Reservation<'static>>> {
        let vectors = match operation {
            _ if matches!(self, Self::Common(name) if name.is_empty()) => return Ok(None),
            Operation::Upsert(Upsert { items })
            | Operation::ConditionalUpsert(ConditionalUpsert { items, .. }) => {
                Vec::from_iter(items.iter_mut().flat_map(|item| &mut item.vectors))
            }
            Operation::UpdateVectors(update) => {
                Vec::from_iter(update.items.iter_mut().flat_map(|item| &mut item.vectors))
            }
            Operation::Backfill(backfill) => Vec::from_iter(
                backfill
                    .vectors
                    .iter_mut()
                    .flat_map(|entry| &mut entry.vector),
            ),
            _ => return Ok(None),
        };
        let measure_name = |vector: &&mut Vector| self.get_model(&vector.generation).map(str::len);
        let name_bytes = vectors.iter().map(measure_name).sum::<Result<usize>>()?;
        let reservation = get_memory_budget()
            .reserve_request((name_bytes * COPIES_PER_MODEL_NAME) as u64)
            .map_err(|refusal| Error::overloaded(refusal.to_string()))?;
        for vector in vectors {
            vector.model = self.get_model(&vector.generation)?.to_owned();
        }
        Ok(Some(reservation))
    }

    /// Gives a new generation the header's model, unless the body has named one.
    pub fn label_spec(&self, mut spec: GenerationSpec) -> Result<GenerationSpec> {
        if spec.model.is_empty() {
            spec.model = self.get_model(&spec.name)?.to_owned();
        }
        Ok(spec)
    }
}
