//! Estimates the memory for the elements of a JSON request, before it is parsed.
//!
//! Every value counts, whatever the route or the field. Only the payloads and the vectors of the
//! known request shapes count less, because they are never parsed into a tree. The text may be
//! malformed: the estimate then covers what the parser allocates before it reports the error.

use memchr::{memchr_iter, memchr2, memchr3};
use raftvec_api::limits::MAX_PAYLOAD_BYTES;

use crate::memory::request_size::{MEMORY_PER_ELEMENT_BYTES, MIN_JSON_KEY_BYTES};

/// A point, a vector or a shard key, in all the copies that routing makes.
const MEMORY_PER_ITEM_BYTES: usize = 640;
/// The same for an id that selects a point. The router reserves for the points that a read returns.
const MEMORY_PER_ID_BYTES: usize = MEMORY_PER_ELEMENT_BYTES;
/// The copies of an id's text in a read, beyond those that the size of the body covers.
const COPIES_PER_READ_ID: usize = 2;
/// The same in a write, which the log and its messages copy too.
const COPIES_PER_WRITTEN_ID: usize = 7;
/// A query of a batch as parsed, and with its session.
const MEMORY_PER_SEARCH_BYTES: usize = 2 << 10;
/// Two bytes of text become a float32, which is encoded for the leader, the log and the peers.
const MEMORY_PER_NUMBER_BYTES: usize = 24;
/// The B-tree node of a `serde_json::Map`.
const MEMORY_PER_OBJECT_BYTES: usize = 640;
/// An entry of the set that finds a payload's repeated keys, while that set is resized.
const MEMORY_PER_PAYLOAD_KEY_BYTES: usize = 128;
const MAX_PAYLOAD_KEY_COUNT: usize = MAX_PAYLOAD_BYTES / MIN_JSON_KEY_BYTES;
/// An error message escapes a byte as up to six, and is copied with each added context.
const MEMORY_PER_QUOTED_BYTE: usize = 32;
/// Each vector gets a copy of its generation's name, and in a backfill of its point's id.
const COPIES_PER_VECTOR: usize = 5;

/// Returns what `body` needs besides the memory that is proportional to its size.
pub fn estimate_json_element_bytes(body: &[u8]) -> usize {
    let mut scanner = Scanner {
        rest: body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body),
        retained_bytes: 0,
        temporary_bytes: 0,
    };
    scanner.scan_record(Level::Root);
    scanner.retained_bytes + scanner.temporary_bytes
}

#[derive(Clone, Copy, PartialEq)]
enum Level {
    Root,
    /// A point, a query of a batch, or the parallel lists of an upsert.
    Nested,
}

/// The contents of one JSON value, itself included.
#[derive(Default)]
struct Contents {
    /// Excludes `number_count`.
    value_count: usize,
    /// The elements of lists that begin with a number and contain neither a list nor a string.
    number_count: usize,
    object_count: usize,
    list_count: usize,
    key_count: usize,
    max_key_bytes: usize,
    /// Of keys and values.
    max_string_bytes: usize,
}

struct Scanner<'a> {
    rest: &'a [u8],
    /// Held until the request ends.
    retained_bytes: usize,
    /// The most that one field needs while it is parsed.
    temporary_bytes: usize,
}

impl<'a> Scanner<'a> {
    fn scan_record(&mut self, level: Level) {
        if !self.take_byte(b'{') {
            self.scan_field(b"");
            return;
        }
        let (mut list_count, mut max_string_bytes) = (0, 0);
        while self.take_byte(b'"') {
            let key = self.take_string();
            self.add_temporary_bytes(key.len() * MEMORY_PER_QUOTED_BYTE);
            self.take_byte(b':');
            match (level, key, self.peek_byte()) {
                (Level::Root, b"points", Some(b'[')) => self.scan_list(|scanner| {
                    if matches!(scanner.peek_byte(), Some(b'{' | b'[')) {
                        scanner.retained_bytes += MEMORY_PER_ITEM_BYTES;
                        scanner.scan_record(Level::Nested);
                    } else {
                        scanner.scan_ids(COPIES_PER_WRITTEN_ID);
                    }
                }),
                (Level::Root, b"ids", _) => self.scan_ids(COPIES_PER_READ_ID),
                (Level::Root, b"searches", Some(b'[')) => self.scan_list(|scanner| {
                    scanner.retained_bytes += MEMORY_PER_SEARCH_BYTES;
                    scanner.scan_record(Level::Nested);
                }),
                (Level::Root, b"batch", _) => self.scan_record(Level::Nested),
                (_, b"payload", _) => self.scan_payload(),
                (_, b"payloads", Some(b'[')) => self.scan_list(Self::scan_payload),
                (_, _, first_byte) => {
                    let contents = self.scan_field(key);
                    list_count += contents.list_count;
                    if level == Level::Nested && first_byte == Some(b'"') {
                        max_string_bytes = contents.max_string_bytes.max(max_string_bytes);
                    }
                }
            }
            self.take_byte(b',');
        }
        self.take_byte(b'}');
        self.retained_bytes += list_count * max_string_bytes * COPIES_PER_VECTOR;
    }

    fn scan_list(&mut self, scan_element: impl Fn(&mut Self)) {
        if let Some(count) = self.take_number_list() {
            self.retained_bytes += count * MEMORY_PER_ID_BYTES;
            return;
        }
        self.take_byte(b'[');
        while !self.take_byte(b']') && !self.rest.is_empty() {
            scan_element(self);
            self.take_byte(b',');
        }
    }

    fn scan_ids(&mut self, copy_count: usize) {
        let initial_length = self.rest.len();
        self.scan_value(MEMORY_PER_ID_BYTES, MEMORY_PER_ID_BYTES);
        self.retained_bytes += (initial_length - self.rest.len()) * copy_count;
    }

    fn scan_payload(&mut self) {
        let key_count = self.take_value().key_count.min(MAX_PAYLOAD_KEY_COUNT);
        self.retained_bytes += MEMORY_PER_ELEMENT_BYTES;
        self.add_temporary_bytes(key_count * MEMORY_PER_PAYLOAD_KEY_BYTES);
    }

    /// A `key` with an escape sequence may stand for any field, so it gets the highest rates.
    fn scan_field(&mut self, key: &[u8]) -> Contents {
        let (value_bytes, number_bytes) = match key {
            b"vector" | b"vectors" | b"query" => (MEMORY_PER_ITEM_BYTES, MEMORY_PER_NUMBER_BYTES),
            b"" | b"ids" | b"shard_key" => (MEMORY_PER_ITEM_BYTES, MEMORY_PER_ITEM_BYTES),
            _ if key.contains(&b'\\') => (MEMORY_PER_ITEM_BYTES, MEMORY_PER_ITEM_BYTES),
            _ => (MEMORY_PER_ELEMENT_BYTES, MEMORY_PER_ELEMENT_BYTES),
        };
        self.scan_value(value_bytes, number_bytes)
    }

    fn scan_value(&mut self, value_bytes: usize, number_bytes: usize) -> Contents {
        let contents = self.take_value();
        self.retained_bytes += contents.value_count * value_bytes
            + contents.number_count * number_bytes
            + contents.list_count * contents.max_key_bytes * COPIES_PER_VECTOR;
        self.add_temporary_bytes(
            contents.object_count * MEMORY_PER_OBJECT_BYTES
                + contents.max_string_bytes * MEMORY_PER_QUOTED_BYTE,
        );
        contents
    }

    fn add_temporary_bytes(&mut self, byte_count: usize) {
        self.temporary_bytes = self.temporary_bytes.max(byte_count);
    }

    /// Consumes one value of any depth, or at least one byte of malformed text.
    fn take_value(&mut self) -> Contents {
        let (mut contents, mut depth) = (Contents::default(), 0_usize);
        while let Some(byte) = self.peek_byte() {
            contents.value_count += usize::from(!matches!(byte, b',' | b']' | b'}'));
            contents.list_count += usize::from(byte == b'[');
            contents.object_count += usize::from(byte == b'{');
            if let Some(count) = self.take_number_list() {
                contents.number_count += count;
            } else {
                self.rest = &self.rest[1..];
                match byte {
                    b'[' | b'{' => depth += 1,
                    b']' | b'}' => depth = depth.saturating_sub(1),
                    b',' => {}
                    b'"' => {
                        let length = self.take_string().len();
                        contents.max_string_bytes = contents.max_string_bytes.max(length);
                        if self.take_byte(b':') {
                            contents.value_count -= 1;
                            contents.key_count += 1;
                            contents.max_key_bytes = contents.max_key_bytes.max(length);
                        }
                    }
                    _ => {
                        let end = self.rest.iter().position(|byte| b",]}".contains(byte));
                        self.rest = &self.rest[end.unwrap_or(self.rest.len())..];
                    }
                }
            }
            if depth == 0 {
                break;
            }
        }
        contents
    }

    /// Consumes a list of [`Contents::number_count`], and returns its length. Like the outline of
    /// the HTTP parser, it ignores what is between the commas.
    fn take_number_list(&mut self) -> Option<usize> {
        let elements = self.rest.strip_prefix(b"[")?.trim_ascii_start();
        if !matches!(elements.first()?, b'-' | b'0'..=b'9') {
            return None;
        }
        let end = memchr3(b'[', b']', b'"', elements).filter(|&end| elements[end] == b']')?;
        self.rest = &elements[end + 1..];
        Some(memchr_iter(b',', &elements[..end]).count() + 1)
    }

    /// Consumes the rest of a string, and returns it with its escape sequences.
    fn take_string(&mut self) -> &'a [u8] {
        let (text, mut end) = (self.rest, 0);
        while let Some(offset) = text.get(end..).and_then(|rest| memchr2(b'"', b'\\', rest)) {
            end += offset;
            if text[end] == b'"' {
                self.rest = &text[end + 1..];
                return &text[..end];
            }
            end += 2;
        }
        self.rest = &[];
        text
    }

    fn peek_byte(&mut self) -> Option<u8> {
        self.rest = self.rest.trim_ascii_start();
        self.rest.first().copied()
    }

    fn take_byte(&mut self, expected: u8) -> bool {
        let is_expected = self.peek_byte() == Some(expected);
        self.rest = &self.rest[usize::from(is_expected)..];
        is_expected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns what one more element adds to the estimate of `template`, whose `*` is a list's contents.
    fn estimate_added_bytes(template: &str, element: &str) -> usize {
        let [smaller, larger] = [100, 101].map(|count| {
            let body = template.replace('*', &vec![element; count].join(","));
            estimate_json_element_bytes(body.as_bytes())
        });
        larger - smaller
    }

    #[test]
    fn every_list_counts_whatever_precedes_or_encloses_it() {
        for template in [
            r#"{"filter":{"must":[{"key":"any","match":{"any" : [*]}}]}}"#,
            r#"{"key":"a,]\"","filter":{"has_id":[*"#,
            r#"{"unknown":[*]}"#,
            r#"{"filter":{"payload":[*]}}"#,
            r#"{"\u0066ilter":{"vector":[*]}}"#,
            r#"{"searches":[[null,{"payload":[*]}]]}"#,
            r#"{"exact":[0.5,}}}{],"filter":{"payload":[*]}}"#,
            r#"{"batch":{"payloads":[0.5,{{],"ids":[*]}}"#,
            r#"[{"payload":[*]}]"#,
            "\u{feff} { \"points\" : [*] }",
        ] {
            for element in ["1", "true", r#""a""#, "[]"] {
                let added_bytes = estimate_added_bytes(template, element);
                assert!(
                    added_bytes >= MEMORY_PER_ELEMENT_BYTES,
                    "{template} {element}: {added_bytes}"
                );
            }
        }
    }

    #[test]
    fn vectors_and_payloads_count_less() {
        for (template, expected_bytes) in [
            (r#"{"query":{"nearest":[*]}}"#, MEMORY_PER_NUMBER_BYTES),
            (r#"{"searches":[{"query":[*]}]}"#, MEMORY_PER_NUMBER_BYTES),
            (r#"{"points":[{"vector":[*]}]}"#, MEMORY_PER_NUMBER_BYTES),
            (r#"{"batch":{"vectors":[[*]]}}"#, MEMORY_PER_NUMBER_BYTES),
            (r#"{"points":[{"payload":{"any":[*]}}]}"#, 0),
            (r#"{"batch":{"payloads":[{"a":[*]}]}}"#, 0),
        ] {
            assert_eq!(estimate_added_bytes(template, "1"), expected_bytes);
        }
    }

    #[test]
    fn any_truncated_or_altered_text_has_an_estimate() {
        let body = br#"{"points":[{"id":"a\"","vector":[1,2],"payload":{"a":[]}},3],"b":null}"#;
        for length in 1..body.len() {
            for byte in *b"{}[]\",:\\1" {
                let text = [&body[..length], &[byte], &body[length..]].concat();
                assert!(estimate_json_element_bytes(&text[..=length]) < 1 << 14);
                assert!(estimate_json_element_bytes(&text) < 1 << 14);
            }
        }
    }
}
