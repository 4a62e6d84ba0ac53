//! Reads the lines of a UTF-8 or UTF-16 file as UTF-8.
//!
//! Invalid UTF-16 is an error, because replacing it with U+FFFD could make two ids equal.

use std::io::{self, BufRead, ErrorKind, Read};

type UnitDecoder = fn([u8; 2]) -> u16;

pub(crate) struct LineDecoder<R> {
    input: R,
    /// `None` for UTF-8, which the caller validates.
    decode_unit: Option<UnitDecoder>,
}

impl<R: BufRead> LineDecoder<R> {
    /// Reads UTF-8, or the encoding that a byte order mark names.
    pub fn new(mut input: R) -> io::Result<Self> {
        let (mark_length, decode_unit): (_, Option<UnitDecoder>) = match input.fill_buf()? {
            [0xef, 0xbb, 0xbf, ..] => (3, None),
            [0xff, 0xfe, ..] => (2, Some(u16::from_le_bytes)),
            [0xfe, 0xff, ..] => (2, Some(u16::from_be_bytes)),
            _ => (0, None),
        };
        input.consume(mark_length);
        Ok(Self { input, decode_unit })
    }

    /// Appends the next line to `output`, and returns its length. A length of `max_bytes` or more
    /// means that the line may be incomplete. Invalid UTF-16 fails with `InvalidData`.
    pub fn read_line(&mut self, output: &mut Vec<u8>, max_bytes: usize) -> io::Result<usize> {
        let input = &mut self.input;
        let Some(decode_unit) = self.decode_unit else {
            return input.take(max_bytes as u64).read_until(b'\n', output);
        };
        let mut units = Vec::new();
        while units.last() != Some(&u16::from(b'\n')) && !input.fill_buf()?.is_empty() {
            // Each unit becomes at least one byte, and the next may complete a surrogate pair.
            if units.len() == max_bytes {
                return Ok(max_bytes);
            }
            let mut bytes = [0; 2];
            input
                .read_exact(&mut bytes)
                .map_err(|error| match error.kind() {
                    ErrorKind::UnexpectedEof => ErrorKind::InvalidData.into(),
                    _ => error,
                })?;
            units.push(decode_unit(bytes));
        }
        let line = String::from_utf16(&units).map_err(|_| ErrorKind::InvalidData)?;
        output.extend_from_slice(line.as_bytes());
        Ok(line.len())
    }
}
