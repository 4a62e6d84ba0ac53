//! Reads a JSON Lines file in chunks, and parses each chunk in parallel.

use std::fs::File;
use std::io::{BufReader, ErrorKind};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressBarIter};
use rayon::prelude::*;

use crate::line_decoder::LineDecoder;
use crate::row::Row;

/// Holds the largest payload, and eight dense and eight sparse vectors of the largest sizes, also with
/// values that are written as doubles.
const MAX_LINE_BYTES: usize = 32 << 20;
const BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct JsonLinesReader {
    input: LineDecoder<BufReader<ProgressBarIter<File>>>,
    line_number: u64,
    /// The text of the current chunk.
    bytes: Vec<u8>,
}

impl JsonLinesReader {
    pub fn new(file: File, progress: &ProgressBar) -> Result<Self> {
        let input = BufReader::with_capacity(BUFFER_BYTES, progress.wrap_read(file));
        Ok(Self {
            input: LineDecoder::new(input)?,
            line_number: 0,
            bytes: Vec::new(),
        })
    }

    /// Returns the next rows, until either limit is reached. At the end it returns none.
    pub fn read_rows(&mut self, max_row_count: usize, max_bytes: usize) -> Result<Vec<Row>> {
        self.bytes.clear();
        let mut lines = Vec::new();
        while lines.len() < max_row_count && self.bytes.len() < max_bytes {
            let start = self.bytes.len();
            if self.append_line()? == 0 {
                break;
            }
            if self.bytes[start..].trim_ascii().is_empty() {
                self.bytes.truncate(start);
            } else {
                lines.push((self.line_number, start..self.bytes.len()));
            }
        }
        let rows = lines.into_par_iter().map(|(line_number, range)| {
            parse_line(line_number, &self.bytes[range])
                .with_context(|| format!("line {line_number}"))
        });
        // Collecting the results in order makes the first bad line the reported one.
        rows.collect::<Vec<_>>().into_iter().collect()
    }

    fn append_line(&mut self) -> Result<usize> {
        self.line_number += 1;
        let length = match self.input.read_line(&mut self.bytes, MAX_LINE_BYTES + 1) {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                bail!("line {} is not valid UTF-16", self.line_number)
            }
            result => result?,
        };
        ensure!(
            length <= MAX_LINE_BYTES,
            "line {} has more than {MAX_LINE_BYTES} bytes; expected one JSON object on each line",
            self.line_number
        );
        Ok(length)
    }
}

fn parse_line(line_number: u64, bytes: &[u8]) -> Result<Row> {
    let text = str::from_utf8(bytes.trim_ascii_end())
        .context("expected uncompressed JSON Lines in UTF-8, or a file name that ends in .npy")?;
    Row::parse(line_number, text)
}

#[cfg(test)]
mod tests {
    use std::io::{Seek, Write};

    use raftvec_api::limits::*;
    use raftvec_api::{Item, SparseVector, Vector};

    use super::*;
    use crate::row::format_marked_row;

    #[test]
    fn exported_line_of_the_largest_item_is_read() -> Result<()> {
        let value = -f32::MIN_POSITIVE;
        let indices = Vec::from_iter(u32::MAX - MAX_SPARSE_TERM_COUNT as u32..u32::MAX);
        let item = Item {
            id: Some(1.into()),
            payload: format!(r#"{{"a":"{}"}}"#, "x".repeat(MAX_PAYLOAD_BYTES - 8)).into(),
            vectors: (0..MAX_GENERATION_COUNT)
                .map(|index| Vector::new(format!("v{index}"), &[value; MAX_DIMENSION]))
                .collect(),
            sparse_vectors: (0..MAX_SPARSE_FIELD_COUNT)
                .map(|index| {
                    let values = vec![value; indices.len()];
                    SparseVector::new(format!("s{index}"), indices.clone(), values)
                })
                .collect(),
            ..Item::default()
        };
        let mut file = tempfile::tempfile()?;
        file.write_all(&format_marked_row("", &item, 0)?)?;
        file.rewind()?;
        let rows = JsonLinesReader::new(file, &ProgressBar::hidden())?.read_rows(1, 1)?;
        assert!(rows[0].item == item);
        Ok(())
    }
}
