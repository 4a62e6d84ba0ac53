//! The languages that have both a stemmer and stop words.

use std::str::FromStr;

use qdrant_rust_stemmers::{Algorithm, Stemmer};

use crate::error::InputError;

/// The names and ISO 639-1 codes that Qdrant accepts, and the stemmers.
const LANGUAGES: [(&str, &str, Algorithm); 17] = [
    ("arabic", "ar", Algorithm::Arabic),
    ("danish", "da", Algorithm::Danish),
    ("dutch", "nl", Algorithm::Dutch),
    ("english", "en", Algorithm::English),
    ("finnish", "fi", Algorithm::Finnish),
    ("french", "fr", Algorithm::French),
    ("german", "de", Algorithm::German),
    ("greek", "el", Algorithm::Greek),
    ("hungarian", "hu", Algorithm::Hungarian),
    ("italian", "it", Algorithm::Italian),
    ("norwegian", "no", Algorithm::Norwegian),
    ("portuguese", "pt", Algorithm::Portuguese),
    ("romanian", "ro", Algorithm::Romanian),
    ("russian", "ru", Algorithm::Russian),
    ("spanish", "es", Algorithm::Spanish),
    ("swedish", "sv", Algorithm::Swedish),
    ("turkish", "tr", Algorithm::Turkish),
];

/// NLTK added these to its English list after Qdrant had copied it. The other lists are equal.
const NEWER_ENGLISH_STOP_WORDS: [&str; 19] = [
    "he'd", "he'll", "he's", "i'd", "i'll", "i'm", "i've", "it'd", "it'll", "she'd", "she'll",
    "they'd", "they'll", "they're", "they've", "we'd", "we'll", "we're", "we've",
];

/// A language, parsed from its lowercase English name or its ISO 639-1 code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Language {
    code: &'static str,
    algorithm: Algorithm,
}

impl Language {
    /// The default language.
    pub const ENGLISH: Self = Self {
        code: "en",
        algorithm: Algorithm::English,
    };

    /// Returns the ISO 639-1 code.
    pub fn get_code(self) -> &'static str {
        self.code
    }

    pub(crate) fn create_stemmer(self) -> Stemmer {
        Stemmer::create(self.algorithm)
    }

    pub(crate) fn list_stop_words(self) -> impl Iterator<Item = &'static str> {
        (stop_words::get(self.code).iter().copied())
            .filter(move |word| self != Self::ENGLISH || !NEWER_ENGLISH_STOP_WORDS.contains(word))
    }
}

impl FromStr for Language {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Self, InputError> {
        (LANGUAGES.into_iter())
            .find(|&(name, code, _)| text == name || text == code)
            .map(|(_, code, algorithm)| Self { code, algorithm })
            .ok_or_else(|| InputError {
                field: "language".into(),
                reason: format!(
                    "is {:?}, but must be one of {}",
                    &text[..text.floor_char_boundary(64)],
                    LANGUAGES.map(|(name, ..)| name).join(", ")
                ),
            })
    }
}
