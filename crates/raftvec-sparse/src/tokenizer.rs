//! Splits a text into tokens, with the steps and order of Qdrant 1.21.

use std::borrow::Cow;
use std::collections::HashSet;

use qdrant_rust_stemmers::Stemmer;

use crate::error::{InputError, ensure_input};
use crate::language::Language;

/// Identifies the mapping from texts to tokens. A field stores it, because its queries must be
/// tokenized as its documents were. A change to any token, including one through an update of the
/// stemmers or stop words, needs a new version beside the old one.
pub const TOKENIZER_VERSION: u32 = 1;

/// Longer words are truncated first, because stemming takes quadratic time.
const MAX_WORD_CHARACTER_COUNT: usize = 1024;

/// Where a text is split.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenizerKind {
    /// At each character that is neither a letter nor a digit.
    Word,
    /// At white space.
    Whitespace,
}

/// The steps of a [`Tokenizer`], in the order in which they apply. The defaults are those of
/// `qdrant/bm25`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenizerOptions {
    /// The [`TOKENIZER_VERSION`] with which the field was created.
    pub version: u32,
    /// Where the text is split.
    pub kind: TokenizerKind,
    /// Whether words and stop words are converted to lowercase.
    pub lowercase: bool,
    /// The languages whose stop words are dropped.
    pub stop_word_languages: Vec<Language>,
    /// Further words that are dropped.
    pub custom_stop_words: Vec<String>,
    /// The language of the Snowball stemmer, if any.
    pub stemmer: Option<Language>,
    /// Stems with fewer characters are dropped.
    pub min_token_len: usize,
    /// Stems with more characters are dropped.
    pub max_token_len: usize,
}

impl TokenizerOptions {
    /// Returns the defaults, with the stop words and stemmer of `language`.
    pub fn for_language(language: Language) -> Self {
        Self {
            version: TOKENIZER_VERSION,
            kind: TokenizerKind::Word,
            lowercase: true,
            stop_word_languages: vec![language],
            custom_stop_words: Vec::new(),
            stemmer: Some(language),
            min_token_len: 0,
            max_token_len: usize::MAX,
        }
    }
}

impl Default for TokenizerOptions {
    fn default() -> Self {
        Self::for_language(Language::ENGLISH)
    }
}

/// Splits texts into normalized tokens. Its construction hashes the stop words, so reuse it.
pub struct Tokenizer {
    options: TokenizerOptions,
    stop_words: HashSet<String>,
    stemmer: Option<Stemmer>,
}

impl Tokenizer {
    /// Validates `options`.
    pub fn new(mut options: TokenizerOptions) -> Result<Self, InputError> {
        ensure_input!(
            options.version == TOKENIZER_VERSION,
            "version",
            "is {}, but this release has only tokenizer version {TOKENIZER_VERSION}",
            options.version
        );
        ensure_input!(
            options.min_token_len <= options.max_token_len,
            "min_token_len",
            "is {}, which exceeds max_token_len={}",
            options.min_token_len,
            options.max_token_len
        );
        options
            .stop_word_languages
            .sort_unstable_by_key(|language| language.get_code());
        options.stop_word_languages.dedup();
        let stop_words = (options.stop_word_languages.iter())
            .flat_map(|language| language.list_stop_words())
            .map(str::to_owned)
            .chain(options.custom_stop_words.iter().cloned())
            .map(|word| {
                if options.lowercase {
                    word.to_lowercase()
                } else {
                    word
                }
            });
        Ok(Self {
            stop_words: stop_words.collect(),
            stemmer: options.stemmer.map(Language::create_stemmer),
            options,
        })
    }

    /// Yields the tokens of `text` in order, with repetitions.
    pub fn split_text<'a>(&self, text: &'a str) -> impl Iterator<Item = Cow<'a, str>> {
        let is_separator = |character: char| match self.options.kind {
            TokenizerKind::Word => !character.is_alphanumeric(),
            TokenizerKind::Whitespace => character.is_whitespace(),
        };
        (text.split(is_separator))
            .filter(|word| !word.is_empty())
            .filter_map(|word| self.normalize_word(word))
    }

    fn normalize_word<'a>(&self, word: &'a str) -> Option<Cow<'a, str>> {
        let end = word.char_indices().nth(MAX_WORD_CHARACTER_COUNT);
        let mut token = Cow::Borrowed(end.map_or(word, |(end, _)| &word[..end]));
        if self.options.lowercase {
            token = token.to_lowercase().into();
        }
        if self.stop_words.contains(&*token) {
            return None;
        }
        if let Some(stemmer) = &self.stemmer {
            token = stemmer.stem_cow(token);
        }
        let allowed_lengths = self.options.min_token_len..=self.options.max_token_len;
        allowed_lengths
            .contains(&token.chars().count())
            .then_some(token)
    }
}
