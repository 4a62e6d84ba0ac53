//! Replaces the texts of a request with their BM25 vectors, so that no shard or log sees a text.

use std::borrow::Cow;
use std::sync::LazyLock;

use prost::Message;
use raftvec_api::limits::MAX_REQUEST_BYTES;
use raftvec_api::{
    Bm25Options, CollectionSpec, Error, Result, SparseVector, read_request, write_request,
};
use raftvec_resources::{Reservation, get_memory_budget};
use raftvec_sparse::{Bm25Embedder, InputError, Language, TokenizerKind, TokenizerOptions};

use crate::offload::run_by_size;

/// Tokenizing a byte takes about as long as this many bytes of other work on a request.
const TEXT_COST_FACTOR: usize = 16;
/// Routing, the log and its messages copy each written vector.
const COPIES_PER_EMBEDDED_VECTOR: usize = 4;
/// Each takes up to a millisecond to prepare.
const MAX_OPTION_SET_COUNT: usize = 16;
/// The name with which Qdrant disables the stemmer and the stop words.
const NO_LANGUAGE: &str = "none";

static DEFAULT_EMBEDDER: LazyLock<Bm25Embedder> = LazyLock::new(|| {
    Bm25Embedder::new(raftvec_sparse::Bm25Options::default())
        .expect("the default options are valid")
});

pub(crate) fn convert_input_error(error: InputError) -> Error {
    Error::invalid_argument(error.to_string())
}

pub(crate) async fn embed_read<'a>(
    spec: &CollectionSpec,
    operation: &'a read_request::Operation,
) -> Result<Cow<'a, read_request::Operation>> {
    let (read_request::Operation::Query(query), true) = (operation, operation.has_document())
    else {
        return Ok(Cow::Borrowed(operation));
    };
    let (mut query, mut embedder) = (
        query.clone(),
        RequestEmbedder::new(spec, Bm25Embedder::embed_query),
    );
    let vectors = query
        .iter_parts()
        .filter_map(|part| part.sparse_vector.as_deref());
    let embedding = run_by_size(estimate_cost(vectors), move || {
        query.visit_parts_mut(&mut |part| {
            (part.sparse_vector.iter_mut()).try_for_each(|vector| embedder.embed_document(vector))
        })?;
        query.check_term_count()?;
        Ok(Cow::Owned(read_request::Operation::Query(query)))
    });
    Box::pin(embedding).await
}

/// The request's reservation covers only its texts, so the result reserves the memory for the vectors.
pub(crate) async fn embed_write<'a>(
    spec: &CollectionSpec,
    operation: &'a write_request::Operation,
) -> Result<(
    Cow<'a, write_request::Operation>,
    Option<Reservation<'static>>,
)> {
    if !operation.has_document() {
        return Ok((Cow::Borrowed(operation), None));
    }
    let (mut operation, mut embedder) = (
        operation.clone(),
        RequestEmbedder::new(spec, Bm25Embedder::embed_document),
    );
    let embedding = run_by_size(estimate_cost(operation.iter_sparse_vectors()), move || {
        for (id, vectors) in operation.list_sparse_vectors_mut() {
            (vectors
                .iter_mut()
                .try_for_each(|vector| embedder.embed_document(vector)))
            .map_err(|error| {
                error.add_context(format_args!("id {}", id.clone().unwrap_or_default()))
            })?;
        }
        check_embedded_size(operation.encoded_len())?;
        let reservation = get_memory_budget()
            .reserve_request((embedder.embedded_bytes * COPIES_PER_EMBEDDED_VECTOR) as u64)
            .map_err(|refusal| Error::overloaded(refusal.to_string()))?;
        Ok((Cow::Owned(operation), Some(reservation)))
    });
    Box::pin(embedding).await
}

fn estimate_cost<'a>(vectors: impl Iterator<Item = &'a SparseVector>) -> usize {
    let documents = vectors.filter_map(|vector| vector.document.as_ref());
    documents
        .map(|document| document.encoded_len() * TEXT_COST_FACTOR)
        .sum()
}

fn check_embedded_size(byte_count: usize) -> Result<()> {
    if byte_count <= MAX_REQUEST_BYTES {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "with the vectors of its texts, the request exceeds {MAX_REQUEST_BYTES} bytes; send fewer texts"
    )))
}

type EmbedFunction = fn(&Bm25Embedder, &str) -> Result<raftvec_sparse::SparseVector, InputError>;

struct RequestEmbedder {
    /// The tokenizer version of each sparse field.
    versions: Vec<(String, u32)>,
    embed_text: EmbedFunction,
    /// By options and tokenizer version.
    embedders: Vec<((Bm25Options, u32), Bm25Embedder)>,
    embedded_bytes: usize,
}

impl RequestEmbedder {
    fn new(spec: &CollectionSpec, embed_text: EmbedFunction) -> Self {
        let fields = spec.sparse_fields.iter();
        Self {
            versions: fields
                .map(|field| (field.name.clone(), field.tokenizer_version.max(1)))
                .collect(),
            embed_text,
            embedders: Vec::new(),
            embedded_bytes: 0,
        }
    }

    fn embed_document(&mut self, vector: &mut SparseVector) -> Result<()> {
        let Some(document) = vector.document.take() else {
            return Ok(());
        };
        // The request is refused later, once it is certain that the cached spec is current.
        let Some(&(_, version)) = self.versions.iter().find(|(name, _)| *name == vector.field)
        else {
            return Ok(());
        };
        let embed_text = self.embed_text;
        let terms = (self.get_embedder((document.options.unwrap_or_default(), version)))
            .map_err(|error| error.add_context("options"))
            .and_then(|embedder| embed_text(embedder, &document.text).map_err(convert_input_error))
            .map_err(|error| error.add_context(format_args!("sparse vector {:?}", vector.field)))?;
        (vector.indices, vector.values) = terms.iter().unzip();
        self.embedded_bytes += vector.encoded_len();
        check_embedded_size(self.embedded_bytes)
    }

    fn get_embedder(&mut self, key: (Bm25Options, u32)) -> Result<&Bm25Embedder> {
        if key == (Bm25Options::default(), raftvec_sparse::TOKENIZER_VERSION) {
            return Ok(&DEFAULT_EMBEDDER);
        }
        let index = self.embedders.iter().position(|(other, _)| *other == key);
        if let Some(index) = index {
            return Ok(&self.embedders[index].1);
        }
        if self.embedders.len() == MAX_OPTION_SET_COUNT {
            return Err(Error::invalid_argument(format!(
                "the request has more than {MAX_OPTION_SET_COUNT} different sets of options"
            )));
        }
        let embedder = convert_options(&key.0, key.1).and_then(Bm25Embedder::new);
        Ok(&self
            .embedders
            .push_mut((key, embedder.map_err(convert_input_error)?))
            .1)
    }
}

fn parse_language(name: &str) -> Result<Option<Language>, InputError> {
    (name != NO_LANGUAGE).then(|| name.parse()).transpose()
}

fn convert_options(
    options: &Bm25Options,
    version: u32,
) -> Result<raftvec_sparse::Bm25Options, InputError> {
    let defaults = raftvec_sparse::Bm25Options::default();
    let language =
        (options.language.as_deref()).map_or(Ok(Some(Language::ENGLISH)), parse_language)?;
    let (stop_word_languages, custom_stop_words) = match &options.stop_words {
        Some(words) => {
            let languages = words.languages.iter().map(|name| name.parse());
            (languages.collect::<Result<_, _>>()?, words.custom.clone())
        }
        None => (Vec::from_iter(language), Vec::new()),
    };
    Ok(raftvec_sparse::Bm25Options {
        k: options.k.unwrap_or(defaults.k),
        b: options.b.unwrap_or(defaults.b),
        avg_len: options.avg_len.unwrap_or(defaults.avg_len),
        tokenizer: TokenizerOptions {
            version,
            kind: match options.splits_at_whitespace {
                true => TokenizerKind::Whitespace,
                false => TokenizerKind::Word,
            },
            lowercase: !options.keeps_case,
            stop_word_languages,
            custom_stop_words,
            stemmer: (options.stemmer.as_deref()).map_or(Ok(language), parse_language)?,
            min_token_len: options.min_token_len as usize,
            max_token_len: options
                .max_token_len
                .map_or(usize::MAX, |length| length as usize),
        },
    })
}
