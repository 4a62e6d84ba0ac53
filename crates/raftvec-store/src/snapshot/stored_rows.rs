//! The files that hold a segment's rows.
//!
//! A segment normally has its own file. But after deletes on a full disk, the compacted segments
//! may not fit beside the files that they replace. A snapshot then writes some of them, and
//! describes the others as subsets of the old files, so each snapshot frees space for the next.

use raftvec_snapshot::FileRef;

use crate::rows::{FileAccess, Liveness, ParseResult, Record, Segment};

#[derive(Default)]
pub(super) struct StoredTable {
    pub next_row_number: u64,
    pub segments: Vec<(StoredRows, Liveness)>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct StoredRows {
    pub first_row_number: u64,
    pub source: RowFiles,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum RowFiles {
    Whole(FileRef),
    /// A sealed segment.
    Subset {
        /// In ascending order of row numbers.
        files: Vec<FileRef>,
        /// Differences between successive row numbers, which encode in about a byte each.
        row_number_gaps: Vec<u64>,
    },
}

impl StoredRows {
    pub fn from_file<R: Record>(segment: &Segment<R>, file: FileRef) -> Self {
        Self {
            first_row_number: segment.row_numbers.get(0),
            source: RowFiles::Whole(file),
        }
    }

    /// Returns `None` unless the files of `earlier`, a state of the same table, hold every row.
    pub fn from_earlier_files<R: Record>(
        segment: &Segment<R>,
        earlier: &StoredTable,
    ) -> Option<Self> {
        let numbers = &segment.row_numbers;
        let (first_row_number, last_row_number) = (numbers.get(0), numbers.get(numbers.len() - 1));
        if !segment.is_sealed || last_row_number >= earlier.next_row_number {
            return None;
        }
        let find_segment = |row_number| {
            let count = earlier
                .segments
                .partition_point(|(rows, _)| rows.first_row_number <= row_number);
            count.checked_sub(1)
        };
        let sources = earlier
            .segments
            .get(find_segment(first_row_number)?..=find_segment(last_row_number)?)?;
        let source = RowFiles::Subset {
            files: sources
                .iter()
                .flat_map(|(rows, _)| rows.list_files())
                .copied()
                .collect(),
            row_number_gaps: (1..numbers.len())
                .map(|offset| numbers.get(offset) - numbers.get(offset - 1))
                .collect(),
        };
        Some(Self {
            first_row_number,
            source,
        })
    }

    pub fn list_files(&self) -> &[FileRef] {
        match &self.source {
            RowFiles::Whole(file) => std::slice::from_ref(file),
            RowFiles::Subset { files, .. } => files,
        }
    }

    /// `sources` are the contents of [`Self::list_files`].
    pub fn assemble_segment<R: Record>(
        &self,
        mut sources: Vec<Segment<R>>,
        access: &FileAccess,
    ) -> ParseResult<Segment<R>> {
        let RowFiles::Subset {
            row_number_gaps, ..
        } = &self.source
        else {
            return Ok(sources.swap_remove(0));
        };
        let mut row_numbers = vec![self.first_row_number];
        for (offset, &gap) in row_number_gaps.iter().enumerate() {
            row_numbers.push(row_numbers[offset].saturating_add(gap));
        }
        Segment::from_selected_rows(sources, &row_numbers, access)
    }
}
