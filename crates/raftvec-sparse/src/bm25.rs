//! The term ids and weights of Qdrant's model `qdrant/bm25`.

use std::collections::HashMap;

use murmur3_32::Murmur3;

use crate::error::{InputError, ensure_input};
use crate::tokenizer::{Tokenizer, TokenizerOptions};
use crate::vector::{MAX_TERM_COUNT, SparseVector};

/// The greatest length of a text that is embedded.
pub const MAX_TEXT_BYTES: usize = 1 << 20;
/// Far above any useful `k`. It keeps all weights finite.
const MAX_K: f64 = 1e6;

/// The options of the model. Their names and defaults are Qdrant's.
#[derive(Clone, Debug, PartialEq)]
pub struct Bm25Options {
    /// The saturation of term frequencies, from 0 to 1,000,000.
    pub k: f64,
    /// The strength of the length normalization, from 0 to 1.
    pub b: f64,
    /// The assumed average number of tokens in a document, which must be positive.
    pub avg_len: f64,
    /// How a text becomes tokens.
    pub tokenizer: TokenizerOptions,
}

impl Default for Bm25Options {
    fn default() -> Self {
        Self {
            k: 1.2,
            b: 0.75,
            avg_len: 256.0,
            tokenizer: TokenizerOptions::default(),
        }
    }
}

/// Returns the absolute value of the signed 32-bit MurmurHash3 of `token`, with seed 0.
pub fn compute_term_id(token: &str) -> u32 {
    Murmur3::hash(0, token).cast_signed().unsigned_abs()
}

/// Turns texts into vectors whose dot product, with IDF applied to the query, is the BM25 score.
pub struct Bm25Embedder {
    k: f64,
    b: f64,
    avg_len: f64,
    tokenizer: Tokenizer,
}

impl Bm25Embedder {
    /// Validates `options`.
    pub fn new(options: Bm25Options) -> Result<Self, InputError> {
        let Bm25Options {
            k,
            b,
            avg_len,
            tokenizer,
        } = options;
        ensure_input!(
            (0.0..=MAX_K).contains(&k),
            "k",
            "is {k:?}, but must be from 0 to {MAX_K}"
        );
        ensure_input!(
            (0.0..=1.0).contains(&b),
            "b",
            "is {b:?}, but must be from 0 to 1"
        );
        ensure_input!(
            avg_len.is_finite() && avg_len > 0.0,
            "avg_len",
            "is {avg_len:?}, but must be finite and positive"
        );
        let tokenizer = Tokenizer::new(tokenizer)?;
        Ok(Self {
            k,
            b,
            avg_len,
            tokenizer,
        })
    }

    /// Weights each term by its frequency, saturated by `k` and normalized by the text's length.
    pub fn embed_document(&self, text: &str) -> Result<SparseVector, InputError> {
        let (frequencies, token_count) = self.count_frequencies(text)?;
        let length_factor = 1.0 - self.b + self.b * f64::from(token_count) / self.avg_len;
        let entries = frequencies.into_iter().map(|(term, frequency)| {
            let frequency = f64::from(frequency);
            // The fused operation rounds as Qdrant does.
            let weight = frequency * (self.k + 1.0) / self.k.mul_add(length_factor, frequency);
            (term, weight as f32)
        });
        let (indices, values) = entries.unzip();
        SparseVector::new(indices, values)
    }

    /// Gives each distinct term the weight 1.
    pub fn embed_query(&self, text: &str) -> Result<SparseVector, InputError> {
        let (frequencies, _) = self.count_frequencies(text)?;
        let (indices, values) = frequencies.into_iter().map(|(term, _)| (term, 1.0)).unzip();
        SparseVector::new(indices, values)
    }

    /// Returns the ascending terms with their frequencies, and the number of tokens.
    fn count_frequencies(&self, text: &str) -> Result<(Vec<(u32, u32)>, u32), InputError> {
        ensure_input!(
            text.len() <= MAX_TEXT_BYTES,
            "text",
            "has {} bytes, but the limit is {MAX_TEXT_BYTES}",
            text.len()
        );
        let mut counts = HashMap::new();
        for token in self.tokenizer.split_text(text) {
            *counts.entry(token).or_insert(0) += 1;
        }
        let mut frequencies: Vec<(u32, u32)> = (counts.iter())
            .map(|(token, &count)| (compute_term_id(token), count))
            .collect();
        // Of tokens with the same id, Qdrant keeps an arbitrary one. This keeps the most frequent.
        frequencies.sort_unstable_by_key(|&(term, count)| (term, std::cmp::Reverse(count)));
        frequencies.dedup_by_key(|&mut (term, _)| term);
        ensure_input!(
            frequencies.len() <= MAX_TERM_COUNT,
            "text",
            "has {} distinct terms, but the limit is {MAX_TERM_COUNT}",
            frequencies.len()
        );
        Ok((frequencies, counts.values().sum()))
    }
}
