//! The queries whose vectors can be those of items: by id, `recommend`, `discover` and `context`.

use raftvec_api::limits::MAX_EXAMPLE_COUNT;
use raftvec_api::{ComparisonMode, Error, Result};
use raftvec_query::{Example, Examples, Lookup, Scoring};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::context::Context;
use crate::json::bounded::BoundedList;
use crate::json::point::parse_vector;
use crate::json::{PointId, ShardKey, parse_json};

/// The keys of [`ExampleQuery`].
pub const EXAMPLE_KEYS: [&str; 3] = ["recommend", "discover", "context"];

type ExampleList<T> = BoundedList<T, MAX_EXAMPLE_COUNT>;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
enum ExampleQuery<'a> {
    Recommend {
        #[serde(borrow)]
        positive: Option<ExampleList<&'a RawValue>>,
        negative: Option<ExampleList<&'a RawValue>>,
        strategy: Option<Strategy>,
    },
    Discover {
        target: &'a RawValue,
        context: Option<&'a RawValue>,
    },
    Context(Option<&'a RawValue>),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Strategy {
    AverageVector,
    BestScore,
    SumScores,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Pair<'a> {
    #[serde(borrow)]
    positive: &'a RawValue,
    negative: &'a RawValue,
}

/// `lookup_from`, which applies only to ids.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonLookup {
    collection: String,
    vector: Option<String>,
    shard_key: Option<ShardKey>,
}

pub fn is_id(json: &RawValue) -> bool {
    matches!(json.get().as_bytes(), [b'"' | b'0'..=b'9', ..])
}

/// Completes the examples that `parse` returns.
pub fn create_scoring(
    context: &Context,
    generation: String,
    lookup: Option<JsonLookup>,
    parse: impl FnOnce(ExampleParser) -> Result<Examples>,
) -> Result<Scoring> {
    let convert_lookup = |lookup: JsonLookup| {
        Ok::<_, Error>(Lookup {
            session: context.open_lookup_session(&lookup.collection, lookup.shard_key)?,
            generation: lookup.vector.unwrap_or_else(|| generation.clone()),
        })
    };
    Ok(Scoring::Examples(Box::new(Examples {
        lookup: (lookup.map(convert_lookup).transpose())
            .map_err(|error| error.add_context("lookup_from"))?,
        model: context.models.get_model(&generation)?.to_owned(),
        generation,
        ..parse(ExampleParser(context))?
    })))
}

#[derive(Clone, Copy)]
pub struct ExampleParser<'a>(&'a Context);

impl ExampleParser<'_> {
    pub fn parse_query(self, query: &RawValue) -> Result<Examples> {
        let parse_list = |field: &str, list: Option<ExampleList<&RawValue>>| {
            let examples = list
                .into_iter()
                .flatten()
                .map(|json| self.parse_example(json));
            (examples.collect::<Result<_>>()).map_err(|error| error.add_context(field))
        };
        Ok(match parse_json(query.get().as_bytes())? {
            ExampleQuery::Recommend {
                positive,
                negative,
                strategy,
            } => Examples {
                mode: match strategy {
                    None | Some(Strategy::AverageVector) => None,
                    Some(Strategy::BestScore) => Some(ComparisonMode::BestScore),
                    Some(Strategy::SumScores) => Some(ComparisonMode::SumScores),
                },
                positive: parse_list("recommend.positive", positive)?,
                negative: parse_list("recommend.negative", negative)?,
                ..Examples::default()
            },
            ExampleQuery::Discover { target, context } => Examples {
                target: Some(
                    self.parse_example(target)
                        .map_err(|error| error.add_context("target"))?,
                ),
                ..self.parse_pairs(ComparisonMode::Discover, context)?
            },
            ExampleQuery::Context(pairs) => self.parse_pairs(ComparisonMode::Context, pairs)?,
        })
    }

    /// Parses one pair or a list of them.
    fn parse_pairs(self, mode: ComparisonMode, json: Option<&RawValue>) -> Result<Examples> {
        let pairs: Result<Vec<Pair>> = match json.map(RawValue::get) {
            None => Ok(Vec::new()),
            Some(text) if text.starts_with('{') => {
                parse_json(text.as_bytes()).map(|pair| vec![pair])
            }
            Some(text) => parse_json::<ExampleList<_>>(text.as_bytes()).map(|list| list.0),
        };
        let parse_pair = |pair: Pair| {
            Ok((
                self.parse_example(pair.positive)?,
                self.parse_example(pair.negative)?,
            ))
        };
        let (positive, negative) = (pairs
            .and_then(|pairs| pairs.into_iter().map(parse_pair).collect()))
        .map_err(|error| error.add_context("context"))?;
        Ok(Examples {
            mode: Some(mode),
            positive,
            negative,
            ..Examples::default()
        })
    }

    pub fn parse_example(self, json: &RawValue) -> Result<Example> {
        match is_id(json) {
            true => parse_json(json.get().as_bytes()).map(|PointId(id)| Example::Item(id)),
            false if json.get().starts_with('{') => Err(Error::invalid_argument(
                "an example must be an id or a dense vector",
            )),
            false => parse_vector(&self.0.body, String::new(), json).map(Example::Vector),
        }
    }
}
