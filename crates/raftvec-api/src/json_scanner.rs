//! Finds the values at a path in JSON text that is known to be valid.
//!
//! It skips the other values without checking them, which a parser such as `serde_json` cannot do
//! (journal 064). On invalid text it ends early or reports arbitrary values, but does not panic.

use std::borrow::Cow;
use std::ops::Range;

use crate::PayloadValue;

/// Returns the byte range of the value of `field` in the JSON object `text`, without validating it.
pub fn find_field_range(text: &[u8], field: &str) -> Option<Range<usize>> {
    let mut members = JsonScanner::new(text, true).iter_members()?;
    let (_, value) = members.find(|(name, _)| name.as_deref() == Some(field))?;
    let start = value.as_ptr().addr() - text.as_ptr().addr();
    Some(start..start + value.len())
}

/// Each method returns `None` if the text is invalid.
pub(crate) struct JsonScanner<'a> {
    text: &'a [u8],
    position: usize,
    /// If false, an array at the end of the path is reported as an object, unless it is empty.
    flattens_values: bool,
}

/// A string with its quotes.
struct StringLiteral<'a> {
    text: &'a [u8],
    has_escape: bool,
}

impl StringLiteral<'_> {
    #[inline(always)]
    fn decode(&self) -> Option<Cow<'_, [u8]>> {
        if !self.has_escape {
            return Some(self.text[1..self.text.len() - 1].into());
        }
        let decoded: String = serde_json::from_slice(self.text).ok()?;
        Some(decoded.into_bytes().into())
    }
}

impl<'a> JsonScanner<'a> {
    pub fn new(text: &'a [u8], flattens_values: bool) -> Self {
        Self {
            text,
            position: 0,
            flattens_values,
        }
    }

    /// Consumes the next value, and calls `visit` with the values at the dotted path `fields` in it. A
    /// null is `None`.
    pub fn visit_value(
        &mut self,
        fields: &str,
        visit: &mut dyn FnMut(Option<PayloadValue<&str>>),
    ) -> Option<()> {
        let mut array_depth = 0_usize;
        loop {
            match (self.read_token_start()?, fields) {
                (b'[', "") if !self.flattens_values => {
                    let start = self.position;
                    if self.read_token_start()? != b']' {
                        self.position = start;
                        self.skip_value(b'[')?;
                        visit(Some(PayloadValue::Object));
                    }
                }
                (b'[', _) => array_depth += 1,
                (b']', _) => array_depth = array_depth.checked_sub(1)?,
                (b'{', "") => {
                    self.skip_value(b'{')?;
                    visit(Some(PayloadValue::Object));
                }
                (b'{', _) => {
                    let (field, rest) = fields.split_once('.').unwrap_or((fields, ""));
                    self.visit_object(field, |scanner| scanner.visit_value(rest, visit))?;
                }
                (b'"', "") => visit(Some(PayloadValue::Text(
                    str::from_utf8(&self.read_string()?.decode()?).ok()?,
                ))),
                (_, "") => visit(parse_literal(self.read_literal())),
                (first_byte, _) => self.skip_value(first_byte)?,
            }
            if array_depth == 0 {
                return Some(());
            }
        }
    }

    /// Like [`Self::visit_value`], but enters an array only at a `[]` of `path` and once at its end.
    /// An array in that last one is reported as an object.
    pub fn visit_strict_value(
        &mut self,
        path: &str,
        visit: &mut dyn FnMut(Option<PayloadValue<&str>>),
    ) -> Option<()> {
        let start = self.position;
        match (self.read_token_start()?, path.strip_prefix("[]")) {
            (b'[', Some(rest)) => self.visit_elements(|scanner| {
                scanner.visit_strict_value(rest.trim_start_matches('.'), visit)
            }),
            (b'[', None) if path.is_empty() && self.flattens_values => {
                self.visit_elements(|scanner| {
                    let start = scanner.position;
                    if scanner.read_token_start()? == b'[' {
                        visit(Some(PayloadValue::Object));
                        return scanner.skip_value(b'[');
                    }
                    scanner.position = start;
                    scanner.visit_value("", visit)
                })
            }
            _ if path.is_empty() => {
                self.position = start;
                self.visit_value("", visit)
            }
            (b'{', None) => {
                let (field, rest) = path.split_at(path.find(['.', '[']).unwrap_or(path.len()));
                self.visit_object(field, |scanner| {
                    scanner.visit_strict_value(rest.trim_start_matches('.'), visit)
                })
            }
            (first_byte, _) => self.skip_value(first_byte),
        }
    }

    /// Consumes the next value, and calls `visit` with the text of each value at the strict `path`
    /// in it. An array at the end of the path is one value.
    pub fn visit_value_texts(&mut self, path: &str, visit: &mut dyn FnMut(&'a [u8])) -> Option<()> {
        match (self.read_token_start()?, path.strip_prefix("[]")) {
            (first_byte, _) if path.is_empty() => {
                let start = self.position - 1;
                self.skip_value(first_byte)?;
                self.text.get(start..self.position).map(visit)
            }
            (b'[', Some(rest)) => self.visit_elements(|scanner| {
                scanner.visit_value_texts(rest.trim_start_matches('.'), visit)
            }),
            (b'{', None) => {
                let (field, rest) = path.split_at(path.find(['.', '[']).unwrap_or(path.len()));
                self.visit_object(field, |scanner| {
                    scanner.visit_value_texts(rest.trim_start_matches('.'), visit)
                })
            }
            (first_byte, _) => self.skip_value(first_byte),
        }
    }

    /// Consumes the rest of an array. `visit_element` must consume one value.
    fn visit_elements(
        &mut self,
        mut visit_element: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        while self.read_token_start()? != b']' {
            self.position -= 1;
            visit_element(self)?;
        }
        Some(())
    }

    /// Iterates over the name, if any, and the text of each member of an object or an array.
    pub fn iter_members(mut self) -> Option<impl Iterator<Item = (Option<String>, &'a [u8])>> {
        let is_object = match self.read_token_start()? {
            b'{' => true,
            b'[' => false,
            _ => return None,
        };
        Some(std::iter::from_fn(move || {
            let (mut name, mut first_byte) = (None, self.read_token_start()?);
            if matches!(first_byte, b'}' | b']') {
                return None;
            }
            if is_object {
                name = Some(String::from_utf8(self.read_string()?.decode()?.into()).ok()?);
                first_byte = self.read_token_start()?;
            }
            let start = self.position - 1;
            self.skip_value(first_byte)?;
            Some((name, self.text.get(start..self.position)?))
        }))
    }

    /// Consumes the rest of an object. `visit_field` must consume the value of `field`.
    fn visit_object(
        &mut self,
        field: &str,
        mut visit_field: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        while self.read_token_start()? == b'"' {
            if self.read_string()?.decode()? == field.as_bytes() {
                visit_field(self)?;
            } else {
                let first_byte = self.read_token_start()?;
                self.skip_value(first_byte)?;
            }
        }
        Some(())
    }

    /// Consumes the rest of the value that starts with `byte`.
    #[inline(always)]
    fn skip_value(&mut self, mut byte: u8) -> Option<()> {
        let mut depth = 0_usize;
        loop {
            match byte {
                b'[' | b'{' => depth += 1,
                b']' | b'}' => depth = depth.checked_sub(1)?,
                b'"' => _ = self.read_string()?,
                _ => _ = self.read_literal(),
            }
            if depth == 0 {
                return Some(());
            }
            byte = self.read_token_start()?;
        }
    }

    /// Consumes whitespace, separators and one more byte, which it returns.
    #[inline(always)]
    fn read_token_start(&mut self) -> Option<u8> {
        loop {
            let byte = *self.text.get(self.position)?;
            self.position += 1;
            if !matches!(byte, 0..=b' ' | b',' | b':') {
                return Some(byte);
            }
        }
    }

    /// Consumes the rest of a string.
    #[inline(always)]
    fn read_string(&mut self) -> Option<StringLiteral<'a>> {
        let (start, mut has_escape) = (self.position - 1, false);
        loop {
            self.position += find_quote_or_backslash(self.text.get(self.position..)?)? + 1;
            if self.text[self.position - 1] == b'"' {
                let text = &self.text[start..self.position];
                return Some(StringLiteral { text, has_escape });
            }
            has_escape = true;
            self.position += 1;
        }
    }

    /// Consumes the rest of a number, `true`, `false` or `null`, and returns all of it.
    #[inline(always)]
    fn read_literal(&mut self) -> &'a [u8] {
        let start = self.position - 1;
        let rest = self.text[self.position..].iter();
        self.position += rest
            .take_while(|byte| !matches!(byte, 0..=b' ' | b',' | b']' | b'}'))
            .count();
        &self.text[start..self.position]
    }
}

/// Most strings end within two words, which take less time to test than a call of `memchr2`.
#[inline(always)]
fn find_quote_or_backslash(text: &[u8]) -> Option<usize> {
    const LOW_BITS: u64 = u64::from_le_bytes([1; 8]);
    for (index, &bytes) in text.as_chunks().0.iter().enumerate().take(2) {
        // The lowest byte that has its high bit set in the result is the first that equals `byte`.
        let mark_bytes = |byte: u8| {
            let differences = u64::from_le_bytes(bytes) ^ (LOW_BITS * u64::from(byte));
            differences.wrapping_sub(LOW_BITS) & !differences & (LOW_BITS << 7)
        };
        let marks = mark_bytes(b'"') | mark_bytes(b'\\');
        if marks != 0 {
            return Some(8 * index + marks.trailing_zeros() as usize / 8);
        }
    }
    memchr::memchr2(b'"', b'\\', text)
}

/// Returns `None` for `null`.
fn parse_literal(literal: &[u8]) -> Option<PayloadValue<&str>> {
    if let [first_byte @ (b't' | b'f'), ..] = literal {
        return Some(PayloadValue::Boolean(*first_byte == b't'));
    }
    let literal = str::from_utf8(literal).ok()?;
    let exact_range = i128::from(i64::MIN)..=u64::MAX.into();
    Some(PayloadValue::Number(match literal.parse::<i128>() {
        Ok(integer) if exact_range.contains(&integer) => integer.into(),
        _ => literal.parse::<f64>().ok()?.into(),
    }))
}
