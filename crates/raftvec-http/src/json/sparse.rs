//! Sparse fields, sparse vectors, and the texts that stand for them.

use raftvec_api::limits::{MAX_BM25_OPTIONS_BYTES, MAX_SPARSE_TERM_COUNT};
use raftvec_api::{
    Bm25Options, Document, Error, Result, SparseFieldSpec, SparseModifier, SparseVector, StopWords,
    TermStatistics,
};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::{Value, json};

use super::bounded::{Bounded, BoundedList};
use super::{Ignored, MAX_SHARD_KEY_COUNT, describe_mismatch, parse_json};

const BM25_MODEL_NAMES: [&str; 2] = ["qdrant/bm25", "bm25"];

/// The statistics of a cursor. Each tenant has a list of its item count and each term's document frequency.
#[derive(Deserialize)]
#[serde(from = "BoundedList<CountList, MAX_SHARD_KEY_COUNT>")]
pub struct JsonStatistics(pub Vec<TermStatistics>);

type CountList = BoundedList<u64, { 1 + MAX_SPARSE_TERM_COUNT }>;

impl From<BoundedList<CountList, MAX_SHARD_KEY_COUNT>> for JsonStatistics {
    fn from(lists: BoundedList<CountList, MAX_SHARD_KEY_COUNT>) -> Self {
        Self(Vec::from_iter(lists.into_iter().map(|list| {
            let mut counts = list.into_iter();
            TermStatistics {
                item_count: counts.next().unwrap_or(0),
                document_frequencies: counts.collect(),
            }
        })))
    }
}

impl Serialize for JsonStatistics {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let lists = self.0.iter();
        serializer.collect_seq(
            lists.map(|tenant| [&[tenant.item_count], &tenant.document_frequencies[..]].concat()),
        )
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SparseParameters {
    #[expect(dead_code, reason = "its fields are only accepted or refused")]
    index: Option<IndexParameters>,
    modifier: Option<Modifier>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "the fields are only accepted or refused")]
struct IndexParameters {
    full_scan_threshold: Ignored,
    on_disk: Ignored,
    memory: Ignored,
    datatype: Option<IndexDatatype>,
}

/// Qdrant's other types round the values, which changes scores.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum IndexDatatype {
    Float32,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Modifier {
    None,
    Idf,
}

impl SparseParameters {
    pub fn into_spec(self, name: String) -> SparseFieldSpec {
        let modifier = match self.modifier {
            None | Some(Modifier::None) => SparseModifier::None,
            Some(Modifier::Idf) => SparseModifier::Idf,
        };
        SparseFieldSpec {
            name,
            modifier: modifier.into(),
            tokenizer_version: raftvec_sparse::TOKENIZER_VERSION,
        }
    }
}

pub fn format_sparse_parameters(spec: &SparseFieldSpec) -> Value {
    match spec.modifier() {
        SparseModifier::None => json!({}),
        SparseModifier::Idf => json!({"modifier": "idf"}),
    }
}

/// `{indices, values}`, or Qdrant's `Document`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SparseInput {
    indices: Option<BoundedList<u32, MAX_SPARSE_TERM_COUNT>>,
    values: Option<BoundedList<f32, MAX_SPARSE_TERM_COUNT>>,
    text: Option<String>,
    model: Option<String>,
    options: Option<Bounded<JsonOptions, MAX_BM25_OPTIONS_BYTES>>,
}

/// Parses an object. Like Qdrant, it accepts indices in any order.
pub fn parse_sparse_vector(field: String, json: &[u8]) -> Result<SparseVector> {
    match parse_json(json).and_then(convert_input) {
        Ok(vector) => Ok(SparseVector { field, ..vector }),
        Err(error) => Err(error.add_context(format_args!("sparse vector {field:?}"))),
    }
}

fn convert_input(input: SparseInput) -> Result<SparseVector> {
    let mut vector = SparseVector::default();
    match (
        input.indices,
        input.values,
        input.text,
        input.model,
        input.options,
    ) {
        (Some(indices), Some(values), None, None, None) => {
            let terms = raftvec_sparse::SparseVector::from_unsorted(&indices.0, &values.0)
                .map_err(|error| Error::invalid_argument(error.to_string()))?;
            (vector.indices, vector.values) = terms.iter().unzip();
        }
        (None, None, Some(text), Some(model), options) => {
            if !BM25_MODEL_NAMES
                .iter()
                .any(|name| name.eq_ignore_ascii_case(&model))
            {
                let mismatch = describe_mismatch(
                    Value::from(model),
                    "\"qdrant/bm25\", the only model that raftvec runs",
                );
                return Err(Error::invalid_argument(mismatch).add_context("model"));
            }
            let options = options.map(|options| options.0.try_into()).transpose()?;
            vector.document = Some(Box::new(Document { text, options }));
        }
        _ => {
            return Err(Error::invalid_argument(
                "the object must have either indices and values, or text and model",
            ));
        }
    }
    Ok(vector)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonOptions {
    k: Option<f64>,
    b: Option<f64>,
    avg_len: Option<f64>,
    tokenizer: Option<TokenizerKind>,
    language: Option<String>,
    lowercase: Option<bool>,
    ascii_folding: Option<bool>,
    stopwords: Option<JsonStopWords>,
    stemmer: Option<Stemmer>,
    min_token_len: Option<u32>,
    max_token_len: Option<u32>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum TokenizerKind {
    Word,
    Whitespace,
}

#[derive(Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "stopwords must be a language, or {languages, custom}"
)]
enum JsonStopWords {
    Language(String),
    Set {
        languages: Option<Vec<String>>,
        custom: Option<Vec<String>>,
    },
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase", deny_unknown_fields)]
enum Stemmer {
    Snowball { language: String },
    None {},
}

impl TryFrom<JsonOptions> for Bm25Options {
    type Error = Error;

    fn try_from(options: JsonOptions) -> Result<Self> {
        if options.ascii_folding == Some(true) {
            return Err(Error::invalid_argument(
                "options.ascii_folding is not supported",
            ));
        }
        Ok(Self {
            k: options.k,
            b: options.b,
            avg_len: options.avg_len,
            splits_at_whitespace: options.tokenizer == Some(TokenizerKind::Whitespace),
            keeps_case: options.lowercase == Some(false),
            language: options.language,
            stop_words: options.stopwords.map(|words| match words {
                JsonStopWords::Language(name) => StopWords {
                    languages: vec![name],
                    custom: Vec::new(),
                },
                JsonStopWords::Set { languages, custom } => StopWords {
                    languages: languages.unwrap_or_default(),
                    custom: custom.unwrap_or_default(),
                },
            }),
            stemmer: options.stemmer.map(|stemmer| match stemmer {
                Stemmer::Snowball { language } => language,
                Stemmer::None {} => "none".to_owned(),
            }),
            min_token_len: options.min_token_len.unwrap_or(0),
            max_token_len: options.max_token_len,
        })
    }
}
