//! The term ids and weights of `qdrant/bm25`.

use std::collections::HashMap;

use raftvec_sparse::{
    Bm25Embedder, Bm25Options, SparseVector, TermStatistics, TokenizerKind, TokenizerOptions,
    compute_term_id,
};
use serde::Deserialize;

/// A line that `record_qdrant_vectors.py` has printed.
#[derive(Deserialize)]
struct RecordedCase {
    text: String,
    options: RecordedOptions,
    indices: Vec<u32>,
    values: Vec<f32>,
    query_indices: Vec<u32>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct RecordedOptions {
    k: Option<f64>,
    b: Option<f64>,
    avg_len: Option<f64>,
    language: Option<String>,
    tokenizer: Option<String>,
    lowercase: Option<bool>,
    stopwords: Option<Vec<String>>,
    min_token_len: Option<usize>,
    max_token_len: Option<usize>,
}

fn create_embedder(recorded: &RecordedOptions) -> Bm25Embedder {
    let defaults = Bm25Options::default();
    let mut tokenizer = (recorded.language.as_ref()).map_or(defaults.tokenizer, |name| {
        TokenizerOptions::for_language(name.parse().unwrap())
    });
    if recorded.tokenizer.as_deref() == Some("Whitespace") {
        tokenizer.kind = TokenizerKind::Whitespace;
    }
    if let Some(words) = &recorded.stopwords {
        (tokenizer.stop_word_languages, tokenizer.custom_stop_words) = (Vec::new(), words.clone());
    }
    tokenizer.lowercase = recorded.lowercase.unwrap_or(tokenizer.lowercase);
    tokenizer.min_token_len = recorded.min_token_len.unwrap_or(tokenizer.min_token_len);
    tokenizer.max_token_len = recorded.max_token_len.unwrap_or(tokenizer.max_token_len);
    let options = Bm25Options {
        k: recorded.k.unwrap_or(defaults.k),
        b: recorded.b.unwrap_or(defaults.b),
        avg_len: recorded.avg_len.unwrap_or(defaults.avg_len),
        tokenizer,
    };
    Bm25Embedder::new(options).unwrap()
}

/// These vectors also define tokenizer version 1, so they must never change.
#[test]
fn vectors_equal_those_that_qdrant_computed() {
    for line in include_str!("qdrant_vectors.jsonl").lines() {
        let case: RecordedCase = serde_json::from_str(line).unwrap();
        let (embedder, text, options) = (create_embedder(&case.options), &case.text, &case.options);
        let expected_document = SparseVector::new(case.indices, case.values).unwrap();
        assert_eq!(
            embedder.embed_document(text).unwrap(),
            expected_document,
            "{text} {options:?}"
        );
        let weights = vec![1.0; case.query_indices.len()];
        let expected_query = SparseVector::new(case.query_indices, weights).unwrap();
        assert_eq!(
            embedder.embed_query(text).unwrap(),
            expected_query,
            "{text} {options:?}"
        );
    }
}

#[test]
fn colliding_tokens_get_the_weight_of_the_more_frequent_one() {
    let mut tokens = HashMap::new();
    let (first, second) = (0u32..)
        .find_map(|number| {
            Some((
                tokens.insert(compute_term_id(&number.to_string()), number)?,
                number,
            ))
        })
        .unwrap();
    let embedder = Bm25Embedder::new(Bm25Options::default()).unwrap();
    let expected_weight = (2.0 * 2.2 / (2.0 + 1.2 * (0.25 + 0.75 * 3.0 / 256.0))) as f32;
    for text in [
        format!("{first} {first} {second}"),
        format!("{first} {second} {second}"),
    ] {
        assert_eq!(
            embedder.embed_document(&text).unwrap().values(),
            [expected_weight]
        );
    }
}

#[test]
fn idf_follows_the_bm25_formula() {
    let statistics = TermStatistics {
        row_count: 9,
        document_frequencies: vec![0, 2, 9],
    };
    let query = SparseVector::new(vec![1, 2, 3], vec![1.0, -2.0, 1.0]).unwrap();
    let expected_values = [20f32.ln(), -2.0 * 4f32.ln(), (10.0 / 9.5f32).ln()];
    for (value, expected) in statistics
        .apply_idf(&query)
        .unwrap()
        .values()
        .iter()
        .zip(expected_values)
    {
        assert!((value - expected).abs() < 1e-6, "{value}, {expected}");
    }
}
