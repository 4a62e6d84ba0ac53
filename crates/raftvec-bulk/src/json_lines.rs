//! Reads a JSON Lines file in chunks, and parses each chunk in parallel.

use std::fs::File;
use std::io::{BufReader, ErrorKind};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressBarIter};
use rayon::prelude::*;

use crate::line_decoder::LineDecoder;
use crate::row::Row;

/// Holds the largest payload and eight vectors of the largest dimension.
const MAX_LINE_BYTES: usize = 8 << 20;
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
