//! Reads a JSON Lines file in chunks, and parses each chunk in parallel.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, ensure};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use indicatif::{ProgressBar, ProgressBarIter};
use rayon::prelude::*;

use crate::row::Row;

/// Holds the largest payload and eight vectors of the largest dimension.
const MAX_LINE_BYTES: usize = 8 << 20;
const BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct JsonLinesReader {
    input: BufReader<DecodeReaderBytes<ProgressBarIter<File>, Vec<u8>>>,
    line_number: u64,
    /// The text of the current chunk.
    bytes: Vec<u8>,
}

impl JsonLinesReader {
    /// Reads UTF-8, or the encoding that a byte order mark names.
    pub fn new(file: File, progress: &ProgressBar) -> Self {
        let decoder = DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .strip_bom(true)
            .build(progress.wrap_read(file));
        Self {
            input: BufReader::with_capacity(BUFFER_BYTES, decoder),
            line_number: 0,
            bytes: Vec::new(),
        }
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
        let mut input = self.input.by_ref().take(MAX_LINE_BYTES as u64 + 1);
        let length = input.read_until(b'\n', &mut self.bytes)?;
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
