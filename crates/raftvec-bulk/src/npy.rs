//! Reads and writes NumPy's .npy files that hold one vector in each row.

use std::fs::File;
use std::io::{BufReader, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use half::f16;
use npyz::{DType, Endianness, NpyHeader, Order, TypeChar};
use raftvec_api::limits::MAX_DIMENSION;

/// Magic and format version 1.0.
const PREFIX: &[u8] = b"\x93NUMPY\x01\x00";
/// Has room for any shape, so the header can be rewritten once the row count is known.
const HEADER_BYTES: usize = 128;

/// Converts stored values to float32.
type Decoder = fn(&[u8]) -> Vec<f32>;

/// Returns whether the name of `path` selects the .npy format.
pub(crate) fn is_npy_path(path: &Path) -> bool {
    path.extension()
        .is_some_and(|extension| extension.eq_ignore_ascii_case("npy"))
}

/// Writes the header of a float32 array in C order. Its size does not depend on the shape.
pub(crate) fn write_header(output: &mut impl Write, row_count: u64, dimension: u32) -> Result<()> {
    let text_length = HEADER_BYTES - PREFIX.len() - size_of::<u16>();
    let text = format!(
        "{{'descr': '<f4', 'fortran_order': False, 'shape': ({row_count}, {dimension}), }}"
    );
    output.write_all(PREFIX)?;
    output.write_all(&(text_length as u16).to_le_bytes())?;
    Ok(writeln!(output, "{text:width$}", width = text_length - 1)?)
}

pub(crate) struct NpyReader {
    pub row_count: u64,
    pub dimension: usize,
    pub value_bytes: usize,
    file: File,
    data_offset: u64,
    order: Order,
    decode_values: Decoder,
}

impl NpyReader {
    /// Checks the header, and that the file has exactly the data that the header describes.
    pub fn new(file: File) -> Result<Self> {
        let mut input = BufReader::new(&file);
        let header = NpyHeader::from_reader(&mut input).context("invalid .npy header")?;
        let data_offset = input.stream_position()?;
        let (value_bytes, decode_values) = select_decoder(&header.dtype())?;
        let &[row_count, dimension] = header.shape() else {
            bail!(
                "the array has shape {:?}; expected [row_count, dimension]",
                header.shape()
            );
        };
        ensure!(
            (1..=MAX_DIMENSION as u64).contains(&dimension),
            "the array has {dimension} columns; the dimension must be from 1 to {MAX_DIMENSION}"
        );
        let data_bytes = file.metadata()?.len().saturating_sub(data_offset);
        let expected_bytes = row_count.saturating_mul(dimension * value_bytes as u64);
        ensure!(
            data_bytes == expected_bytes,
            "the file has {data_bytes} bytes of data, but shape [{row_count}, {dimension}] needs \
             {expected_bytes}; it is truncated or holds several arrays"
        );
        Ok(Self {
            row_count,
            dimension: dimension as usize,
            value_bytes,
            file,
            data_offset,
            order: header.order(),
            decode_values,
        })
    }

    /// Returns the values of `rows`, one row after the other.
    pub fn read_rows(&self, rows: Range<u64>) -> Result<Vec<f32>> {
        let row_count = (rows.end - rows.start) as usize;
        if self.order == Order::C {
            return self.read_values(
                rows.start * self.dimension as u64,
                row_count * self.dimension,
            );
        }
        let columns = (0..self.dimension as u64)
            .map(|column_index| {
                self.read_values(column_index * self.row_count + rows.start, row_count)
            })
            .collect::<Result<Vec<_>>>()?;
        let get_row = |row_index| {
            columns
                .iter()
                .map(move |column: &Vec<f32>| column[row_index])
        };
        Ok((0..row_count).flat_map(get_row).collect())
    }

    fn read_values(&self, first_index: u64, value_count: usize) -> Result<Vec<f32>> {
        let mut bytes = vec![0; value_count * self.value_bytes];
        let offset = self.data_offset + first_index * self.value_bytes as u64;
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok((self.decode_values)(&bytes))
    }
}

/// Returns the size of a value and its decoder.
fn select_decoder(dtype: &DType) -> Result<(usize, Decoder)> {
    let layout = match dtype {
        DType::Plain(scalar) if scalar.type_char() == TypeChar::Float => {
            Some((scalar.size_field(), scalar.endianness()))
        }
        _ => None,
    };
    Ok(match layout {
        Some((2, Endianness::Little)) => (2, |bytes| {
            decode_chunks(bytes, |value| f16::from_le_bytes(value).into())
        }),
        Some((4, Endianness::Little)) => (4, |bytes| decode_chunks(bytes, f32::from_le_bytes)),
        Some((8, Endianness::Little)) => (8, |bytes| {
            decode_chunks(bytes, |value| f64::from_le_bytes(value) as f32)
        }),
        _ => bail!(
            "the array has dtype {}; expected little-endian float16, float32 or float64, as \
             astype(\"<f4\") gives",
            dtype.descr()
        ),
    })
}

fn decode_chunks<const N: usize>(bytes: &[u8], decode_value: impl Fn([u8; N]) -> f32) -> Vec<f32> {
    bytes
        .as_chunks()
        .0
        .iter()
        .copied()
        .map(decode_value)
        .collect()
}
