//! Tests whether a string contains a text or its words.

use crate::filter::Kind;
use crate::{Error, Filter, Result, TextCondition, TextMode};

const MAX_TEXT_BYTES: usize = 1_024;

/// A validated [`TextCondition`], without its key.
#[derive(Clone, Debug)]
pub struct TextTest {
    mode: TextMode,
    /// The text itself, or its words in lower case.
    terms: Vec<String>,
}

fn iter_words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_lowercase)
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
