//! Tests whether a string contains a text or its words.

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::filter::Kind;
use crate::{Error, Filter, Result, TextCondition, TextMode};

const MAX_TEXT_BYTES: usize = 1_024;

/// A validated [`TextCondition`], without its key.
#[derive(Clone, Debug)]
pub struct TextTest {
    mode: TextMode,
    /// The text itself, or its folded words.
    terms: Vec<String>,
}

/// The decomposition of `İ` has this after the `I`.
const COMBINING_DOT_ABOVE: char = '\u{307}';

/// A combining mark belongs to the word before it.
fn iter_words(text: &str) -> impl Iterator<Item = String> {
    let is_word_character = |character: char| {
        character.is_alphanumeric() || !character.is_ascii() && is_combining_mark(character)
    };
    text.split(move |character| !is_word_character(character))
        .map(|word| word.trim_start_matches(|character: char| !character.is_alphanumeric()))
        .filter(|word| !word.is_empty())
        .map(fold_word)
}

/// Returns one form for all cases and canonically equivalent spellings of `word`. A filter has no
/// language, so Turkish `İ` and `ı` equal `i`.
fn fold_word(word: &str) -> String {
    if word.is_ascii() {
        return word.to_ascii_uppercase();
    }
    // The upper case joins `ß` and `ss`, and both forms of sigma. `ẞ` first needs its lower case.
    let characters = (word.nfd().flat_map(char::to_lowercase)).flat_map(char::to_uppercase);
    let mut folded = String::with_capacity(word.len());
    for character in characters.nfd() {
        if character != COMBINING_DOT_ABOVE || !folded.ends_with('I') {
            folded.push(character);
        }
    }
    folded
}

impl TextMode {
    fn tests_words(self) -> bool {
        !matches!(self, Self::Prefix | Self::Substring)
    }
}

impl Filter {
    /// Refuses a condition whose result depends on the Unicode tables of a replica's build.
    pub(crate) fn check_deterministic(&self) -> Result<()> {
        match &self.kind {
            Some(Kind::MatchText(condition)) if condition.mode().tests_words() => {
                Err(Error::invalid_argument(format!(
                    "the filter of a write cannot match the words of key {:?}; scroll with it, and write by id",
                    condition.key
                )))
            }
            _ => self
                .get_operands()
                .iter()
                .try_for_each(Self::check_deterministic),
        }
    }
}

impl TextTest {
    pub(crate) fn compile(condition: &TextCondition) -> Result<Self> {
        let TextCondition { key, text, mode } = condition;
        let mode = TextMode::try_from(*mode)
            .map_err(|_| Error::invalid_argument(format!("filter text mode {mode} is unknown")))?;
        if text.len() > MAX_TEXT_BYTES {
            return Err(Error::invalid_argument(format!(
                "filter text on key {key:?} has {} bytes; the limit is {MAX_TEXT_BYTES}",
                text.len()
            )));
        }
        let terms = match mode.tests_words() {
            true => iter_words(text).collect(),
            false => vec![text.clone()],
        };
        Ok(Self { mode, terms })
    }

    pub(crate) fn matches(&self, value: &str) -> bool {
        let terms = &self.terms;
        match self.mode {
            _ if terms.is_empty() => false,
            TextMode::Prefix => value.starts_with(&terms[0]),
            TextMode::Substring => value.contains(&terms[0]),
            TextMode::AnyWord => iter_words(value).any(|word| terms.contains(&word)),
            TextMode::AllWords => {
                let mut missing_terms = Vec::from_iter(terms);
                iter_words(value).any(|word| {
                    missing_terms.retain(|&term| *term != word);
                    missing_terms.is_empty()
                })
            }
            TextMode::Phrase => {
                let mut window = std::collections::VecDeque::new();
                iter_words(value).any(|word| {
                    if window.len() == terms.len() {
                        window.pop_front();
                    }
                    window.push_back(word);
                    window == *terms
                })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn word_matches_in_any_case_and_normalization_form_and_no_fragment_does() {
        for (value, text, expected) in [
            ("İade nasıl yapılır", "iade", true),
            ("iade süresi", "İADE", true),
            ("IŞIK ayarı", "ışık", true),
            ("Straße gesperrt", "STRASSE", true),
            ("STRAẞE", "straße", true),
            ("e\u{301}chec du paiement", "Échec", true),
            ("ΛΟΓΟΣ", "λογος", true),
            ("❤\u{fe0f}love", "love", true),
            ("échec", "echec", false),
            ("Ru\u{308}ckgabe", "Ru", false),
            ("नमस्ते", "ते", false),
            ("ไม่ได้", "ไม้", false),
        ] {
            let condition = TextCondition {
                key: "text".into(),
                text: text.into(),
                mode: TextMode::AllWords.into(),
            };
            let test = TextTest::compile(&condition).unwrap();
            assert_eq!(test.matches(value), expected, "{text:?} in {value:?}");
        }
    }
}
