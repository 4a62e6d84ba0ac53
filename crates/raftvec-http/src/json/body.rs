//! A request body whose vectors bypass the JSON parser.
//!
//! Skipping a number takes serde_json longer than converting it takes [`super::point`], and a named
//! vector is skipped once for each raw value around it. So the parser gets an outline of the body,
//! in which each long list of floats is cut to its first element. Such a list is valid only in a
//! vector or a payload, and both are then read from the original text (journal 069).

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use memchr::{memchr, memchr2, memchr3};
use raftvec_api::{Error, Result};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::bounded::Bounded;
use super::parse_json;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// Keeps the list of cuts smaller than the text that they remove.
const MIN_CUT_BYTES: usize = 64;

pub struct JsonBody {
    pub text: Bytes,
    /// If the text is the translation of a gRPC message, it has `[index]` for each of these.
    pub dense_vectors: Option<Vec<Bytes>>,
    outline: OnceLock<Outline>,
}

impl JsonBody {
    /// Ignores a byte order mark. An empty body stands for `{}`.
    pub fn new(mut text: Bytes) -> Self {
        if let Some(rest) = text.strip_prefix(BYTE_ORDER_MARK) {
            text = text.slice_ref(rest);
        }
        if text.trim_ascii().is_empty() {
            text = Bytes::from_static(b"{}");
        }
        Self {
            text,
            dense_vectors: None,
            outline: OnceLock::new(),
        }
    }

    /// Returns the size of the text and of the dense vectors beside it.
    pub fn get_byte_count(&self) -> usize {
        self.text.len()
            + self
                .dense_vectors
                .iter()
                .flatten()
                .map(Bytes::len)
                .sum::<usize>()
    }

    /// Parses the body. A raw value in the result is incomplete until it is [expanded](Self::expand).
    pub fn parse<'a, T: Deserialize<'a>>(&'a self) -> Result<T> {
        // Only an error from the original text has the right line and column.
        parse_json(&self.get_outline().text)
            .map_err(|error| parse_json::<T>(&self.text).err().unwrap_or(error))
    }

    /// Refuses a body that has a field and has not been parsed, as on a route that takes none.
    pub fn check_no_ignored_field(&self) -> Result<()> {
        if self.outline.get().is_some() {
            return Ok(());
        }
        let fields = parse_json::<Option<Bounded<Map<String, Value>>>>(&self.text)?;
        let mut fields = fields.iter().flat_map(|fields| &fields.0);
        match fields.find(|(_, value)| !value.is_null()) {
            Some((name, _)) => Err(Error::invalid_argument(format!(
                "{name:.100?} is not supported, because this route takes no body"
            ))),
            None => Ok(()),
        }
    }

    /// Returns the original text of a `value` that borrows from [`Self::parse`]. The parser has not
    /// seen all of it, so it may be malformed.
    pub fn expand(&self, value: &RawValue) -> &[u8] {
        let outline = self.get_outline();
        let start = value.get().as_ptr().addr() - outline.text.as_ptr().addr();
        &self.text[outline.map_offset(start)..outline.map_offset(start + value.get().len())]
    }

    fn get_outline(&self) -> &Outline {
        self.outline.get_or_init(|| Outline::new(&self.text))
    }
}

#[derive(Default)]
struct Outline {
    text: Vec<u8>,
    cuts: Vec<Cut>,
}

struct Cut {
    /// Of the list's closing bracket, in the outline.
    offset: usize,
    /// By this cut and all earlier ones.
    removed_bytes: usize,
}

impl Outline {
    fn new(mut rest: &[u8]) -> Self {
        let mut outline = Self::default();
        let mut removed_bytes = 0;
        while let Some(range) = find_cut(rest) {
            outline.text.extend_from_slice(&rest[..range.start]);
            removed_bytes += range.len();
            outline.cuts.push(Cut {
                offset: outline.text.len(),
                removed_bytes,
            });
            rest = &rest[range.end..];
        }
        outline.text.extend_from_slice(rest);
        outline
    }

    /// Converts an offset in the outline to one in the original text.
    fn map_offset(&self, offset: usize) -> usize {
        let earlier_cuts = &self.cuts[..self.cuts.partition_point(|cut| cut.offset < offset)];
        offset + earlier_cuts.last().map_or(0, |cut| cut.removed_bytes)
    }
}

/// Finds the first long list that starts with a float and has no string or list in it. Returns the
/// range from its first comma to its closing bracket. `text` must not start inside a string.
fn find_cut(text: &[u8]) -> Option<Range<usize>> {
    let mut start = 0;
    loop {
        let end = start + memchr3(b'[', b']', b'"', &text[start..])?;
        if text[..start].ends_with(b"[")
            && text[end] == b']'
            && let Some(comma) = memchr(b',', &text[start..end]).map(|index| start + index)
            && text[start..comma].contains(&b'.')
            && end - comma >= MIN_CUT_BYTES
        {
            return Some(comma..end);
        }
        start = match text[end] {
            b'"' => find_string_end(text, end + 1)?,
            _ => end + 1,
        };
    }
}

/// Returns the offset after the closing quote of the string whose contents begin at `offset`.
fn find_string_end(text: &[u8], mut offset: usize) -> Option<usize> {
    loop {
        offset += memchr2(b'"', b'\\', text.get(offset..)?)?;
        if text[offset] == b'"' {
            return Some(offset + 1);
        }
        offset += 2;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn error_has_the_line_of_the_original_text() {
        let body = JsonBody::new(format!("[{:#} x]", json!(vec![0.5; 30])).into());
        assert_eq!(body.get_outline().text, b"[[\n  0.5] x]");
        let error = body.parse::<Vec<&RawValue>>().unwrap_err();
        assert!(error.message.contains("line 32"), "{error}");
    }

    fn generate_json() -> impl Strategy<Value = Value> {
        let (floats, integers) = (json!(vec![0.5; 30]), json!(vec![100; 30]));
        let strings = [format!("\"{floats}"), floats.to_string(), "\\".to_owned()];
        let mut leaves = vec![floats, integers, json!(0.5), json!(null)];
        leaves.extend(strings.map(Value::from));
        prop::sample::select(leaves).prop_recursive(4, 32, 4, |element| {
            prop_oneof![
                prop::collection::vec(element.clone(), 0..4).prop_map(Value::from),
                prop::collection::vec((r#"[\[\]"\\,.]{0,3}"#, element), 0..4)
                    .prop_map(Value::from_iter),
            ]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2_000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn raw_values_expand_to_their_original_text(values in prop::collection::vec(generate_json(), 0..5)) {
            let body = JsonBody::new(json!(values).to_string().into());
            let raw_values: Vec<&RawValue> = body.parse().unwrap();
            let actual = Vec::from_iter(raw_values.iter().map(|value| body.expand(value)));
            let expected = Vec::from_iter(values.iter().map(|value| value.to_string().into_bytes()));
            prop_assert_eq!(actual, expected);
        }

        #[test]
        fn arbitrary_text_does_not_panic(text in r#"([\[\]"\\,]|(0\.5,){20}){0,12}"#) {
            let body = JsonBody::new(text.into());
            let _ = body.parse().map(|value| body.expand(value));
        }
    }
}
