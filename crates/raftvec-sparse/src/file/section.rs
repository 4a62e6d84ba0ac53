//! A section: the counts of rows, terms and postings (u32), then the arrays of [`Postings`], all
//! little-endian.

use crate::error::LoadError;
use crate::postings::Postings;

const HEADER_BYTES: usize = 3 * size_of::<u32>();

pub(super) fn count_section_bytes(postings: &Postings) -> usize {
    HEADER_BYTES + postings.count_bytes()
}

pub(super) fn encode_section(postings: &Postings, output: &mut Vec<u8>) {
    let counts = [
        postings.rows.len(),
        postings.terms.len(),
        postings.offsets.len(),
    ];
    output.reserve(count_section_bytes(postings));
    output.extend(
        counts
            .iter()
            .flat_map(|&count| (count as u32).to_le_bytes()),
    );
    output.extend(postings.rows.iter().flat_map(|row| row.to_le_bytes()));
    output.extend(postings.terms.iter().flat_map(|term| term.to_le_bytes()));
    output.extend(postings.list_ends.iter().flat_map(|end| end.to_le_bytes()));
    output.extend(
        postings
            .offsets
            .iter()
            .flat_map(|offset| offset.to_le_bytes()),
    );
    output.extend(postings.values.iter().flat_map(|value| value.to_le_bytes()));
}

/// Decodes and validates the section at the start of `input`.
pub(super) fn decode_section(mut input: &[u8]) -> Result<Postings, LoadError> {
    let input = &mut input;
    let counts = take_array(input, "header", 3, u32::from_le_bytes)?;
    let (row_count, term_count, posting_count) = (counts[0], counts[1], counts[2]);
    let postings = Postings {
        rows: take_array(input, "rows", row_count, u64::from_le_bytes)?,
        terms: take_array(input, "terms", term_count, u32::from_le_bytes)?,
        list_ends: take_array(input, "list_ends", term_count, u32::from_le_bytes)?,
        offsets: take_array(input, "offsets", posting_count, u16::from_le_bytes)?,
        values: take_array(input, "values", posting_count, f32::from_le_bytes)?,
    };
    postings.validate_elements()?;
    Ok(postings)
}

fn take_array<T, const SIZE: usize>(
    input: &mut &[u8],
    name: &str,
    count: u32,
    decode_element: impl Fn([u8; SIZE]) -> T,
) -> Result<Vec<T>, LoadError> {
    let bytes = (input.split_off(..(count as usize).saturating_mul(SIZE)))
        .ok_or_else(|| LoadError(format!("{name} with {count} elements exceeds the file")))?;
    Ok(bytes
        .as_chunks()
        .0
        .iter()
        .copied()
        .map(decode_element)
        .collect())
}
