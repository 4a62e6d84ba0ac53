//! The segments of a table.

use serde::{Deserialize, Serialize};

use super::messages::{self, SegmentRows};
use super::{File, convert_all};

/// `S` is [`Segment`] in a base file, and [`SegmentDelta`] in a delta.
#[derive(Serialize, Deserialize)]
pub(super) struct Table<S> {
    next_row_number: u64,
    segments: Vec<S>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Segment {
    first_row_number: u64,
    source: RowFiles,
    dead_words: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
enum RowFiles {
    Whole(File),
    Subset {
        files: Vec<File>,
        row_number_gaps: Vec<u64>,
    },
}

#[derive(Deserialize)]
pub(super) enum SegmentDelta {
    Whole(Segment),
    Kept {
        previous_index: u64,
        newly_dead_offsets: Vec<u16>,
    },
}

impl<S: Into<messages::Segment>> From<Table<S>> for messages::Table {
    fn from(table: Table<S>) -> Self {
        Self {
            next_row_number: table.next_row_number,
            segments: convert_all(table.segments),
            ..Default::default()
        }
    }
}

impl From<Segment> for messages::Segment {
    fn from(segment: Segment) -> Self {
        Self {
            rows: Some(match segment.source {
                RowFiles::Whole(file) => SegmentRows::Whole(file.into()),
                RowFiles::Subset {
                    files,
                    row_number_gaps,
                } => SegmentRows::Subset(messages::RowSubset::new(
                    convert_all(files),
                    row_number_gaps,
                )),
            }),
            first_row_number: segment.first_row_number,
            dead_words: segment.dead_words,
            ..Default::default()
        }
    }
}

impl From<SegmentDelta> for messages::Segment {
    fn from(delta: SegmentDelta) -> Self {
        match delta {
            SegmentDelta::Whole(segment) => segment.into(),
            SegmentDelta::Kept {
                previous_index,
                newly_dead_offsets,
            } => Self {
                rows: Some(SegmentRows::Kept(messages::KeptSegment {
                    previous_index,
                    newly_dead_offsets: convert_all(newly_dead_offsets),
                    ..Default::default()
                })),
                ..Default::default()
            },
        }
    }
}

pub(super) fn encode_table(table: messages::Table) -> Option<Table<Segment>> {
    let segments = table.segments.into_iter().map(|segment| {
        Some(Segment {
            first_row_number: segment.first_row_number,
            source: match segment.rows? {
                SegmentRows::Whole(file) => RowFiles::Whole(file.into()),
                SegmentRows::Subset(subset) => RowFiles::Subset {
                    row_number_gaps: subset.list_gaps(),
                    files: convert_all(subset.files),
                },
                _ => return None,
            },
            dead_words: segment.dead_words,
        })
    });
    Some(Table {
        next_row_number: table.next_row_number,
        segments: segments.collect::<Option<_>>()?,
    })
}
