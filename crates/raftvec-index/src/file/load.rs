//! Validates an index file and copies its columns into memory, in parallel.

use std::sync::Arc;

use hashbrown::HashSet;
use rayon::prelude::*;
use serde::de::DeserializeOwned;

use super::{COLUMN_ALIGNMENT, FORMAT_VERSION, FileHeader, MAGIC, TableHeader};
use crate::RowSource;
use crate::column::{Column, Element, MAX_SLOT_COUNT};
use crate::context::Context;
use crate::graph::Edge;
use crate::slots::SlotState;
use crate::table::Table;
use crate::tenant::{Tables, Tenant};

const SLOTS_PER_TASK: usize = 1 << 14;
const BYTES_PER_TASK: usize = 1 << 20;

/// Why an index file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// A field differs from the value that the caller or the format requires.
    #[error("index file has {field}={actual}, expected {expected}")]
    Mismatch {
        /// The header field that differs.
        field: &'static str,
        /// The value in the file.
        actual: String,
        /// The requested value.
        expected: String,
    },
    /// The file violates the format.
    #[error("index file is malformed: {0}")]
    Malformed(String),
}

fn check_equal<T: PartialEq + std::fmt::Debug>(
    field: &'static str,
    actual: T,
    expected: T,
) -> Result<(), LoadError> {
    if actual == expected {
        return Ok(());
    }
    Err(LoadError::Mismatch {
        field,
        actual: format!("{actual:?}"),
        expected: format!("{expected:?}"),
    })
}

fn check_below<T: PartialOrd + std::fmt::Display>(
    field: &str,
    value: Option<T>,
    limit: T,
) -> Result<(), LoadError> {
    match value {
        Some(value) if value >= limit => Err(LoadError::Malformed(format!(
            "{field}={value} is not less than {limit}"
        ))),
        _ => Ok(()),
    }
}

pub(crate) fn load_tenants(
    context: &Arc<Context>,
    position: u64,
    bytes: &[u8],
    rows: &(impl RowSource + Sync),
) -> Result<Vec<(u32, Tenant)>, LoadError> {
    let mut reader = FileReader { bytes, offset: 0 };
    check_equal("magic", reader.read_bytes(MAGIC.len())?, &MAGIC)?;
    check_equal("format_version", reader.read_u32()?, FORMAT_VERSION)?;
    let header: FileHeader = reader.read_header()?;
    check_equal("config", header.config, context.config)?;
    check_equal("position", header.position, position)?;

    let mut tenants: Vec<(TableSection, Option<TableSection>)> = Vec::new();
    for _ in 0..header.table_count {
        let section = TableSection::read(&mut reader, context)?;
        match tenants.last_mut() {
            Some((current, previous @ None)) if current.header.tenant == section.header.tenant => {
                *previous = Some(section);
            }
            last => {
                let last_tenant = last.map(|(current, _)| current.header.tenant);
                check_below("preceding tenant", last_tenant, section.header.tenant)?;
                tenants.push((section, None));
            }
        }
    }
    check_equal("length", bytes.len(), reader.offset)?;
    tenants
        .into_par_iter()
        .map(|(current, previous)| {
            Ok((current.header.tenant, load_tenant(current, previous, rows)?))
        })
        .collect()
}

fn load_tenant(
    current: TableSection,
    previous: Option<TableSection>,
    rows: &(impl RowSource + Sync),
) -> Result<Tenant, LoadError> {
    let slots = 0..current.header.slot_count;
    let current = current.load_table(|row| rows.is_live(row))?;
    // The migration restarts, so the rows that it has copied are dropped from the previous table.
    let previous = previous.map(|section| {
        let searchable = slots.filter(|&slot| current.slots.get_state(slot).is_searchable());
        let copied_rows: HashSet<u64> =
            searchable.map(|slot| current.slots.get_row(slot)).collect();
        section.load_table(|row| rows.is_live(row) && !copied_rows.contains(&row))
    });
    let tables = Tables {
        current,
        previous: previous.transpose()?,
    };
    let row_count = tables
        .iter()
        .map(|table| table.state.lock().get_live_count() as u64)
        .sum();
    Ok(Tenant::new(tables, row_count))
}

/// An empty table and the parts of the file that will fill it.
struct TableSection<'a> {
    header: TableHeader,
    table: Box<Table>,
    lists: &'a [u8],
    rows: &'a [u8],
    records: &'a [u8],
    states: &'a [u8],
}

impl<'a> TableSection<'a> {
    fn read(reader: &mut FileReader<'a>, context: &Arc<Context>) -> Result<Self, LoadError> {
        let mut header: TableHeader = reader.read_header()?;
        let slot_count = header.slot_count;
        let list_count = if header.has_graph { slot_count } else { 0 };
        check_below("slot_count", Some(slot_count), MAX_SLOT_COUNT)?;
        check_below("change_count", Some(header.change_count), u64::MAX / 2)?;
        check_below(
            "entry_point",
            header.entry_points.iter().copied().max(),
            list_count,
        )?;
        if !header.center.is_empty() {
            check_equal(
                "center dimension",
                header.center.len(),
                context.config.dimension,
            )?;
        }
        let table = Box::new(Table::new(
            context.clone(),
            std::mem::take(&mut header.center),
        ));
        Ok(Self {
            lists: reader.read_column(&table.adjacency.lists, list_count)?,
            rows: reader.read_column(&table.slots.rows, slot_count)?,
            records: reader.read_column(&table.slots.records, slot_count)?,
            states: reader.read_column(&table.slots.states, slot_count)?,
            header,
            table,
        })
    }

    fn validate_columns(&self) -> Result<(), LoadError> {
        let find_max_word = |bytes: &[u8]| {
            bytes
                .as_chunks()
                .0
                .iter()
                .fold(0, |max, &word| u32::from_le_bytes(word).max(max))
        };
        let max_edge = self
            .lists
            .par_chunks(BYTES_PER_TASK)
            .map(find_max_word)
            .max();
        check_below("edge", max_edge, Edge::new(self.header.slot_count, false).0)?;
        check_below(
            "slot state",
            self.states.iter().copied().max(),
            SlotState::Deleted as u8 + 1,
        )
    }

    fn load_table(self, is_live: impl Fn(u64) -> bool + Sync) -> Result<Arc<Table>, LoadError> {
        self.validate_columns()?;
        let Self {
            header, mut table, ..
        } = self;
        table.adjacency.lists.copy_from_bytes(self.lists);
        table.slots.rows.copy_from_bytes(self.rows);
        table.slots.records.copy_from_bytes(self.records);
        table.slots.states.copy_from_bytes(self.states);

        // Free slots become deleted too. They are then reused only after a sweep, so the reuse
        // invariant holds whatever edges the file contains.
        let slots = &table.slots;
        let deleted_count = (0..header.slot_count)
            .into_par_iter()
            .with_min_len(SLOTS_PER_TASK)
            .filter(|&slot| {
                !(slots.get_state(slot).is_searchable() && is_live(slots.get_row(slot)))
            })
            .map(|slot| slots.set_state(slot, SlotState::Deleted))
            .count();

        let mut state = table.state.lock();
        state.slot_count = header.slot_count;
        state.deleted_count = deleted_count;
        state.append_count = header.slot_count.into();
        state.entry_points = Arc::new(header.entry_points);
        state.change_count = header.change_count;
        state.checked_change_count = header.checked_change_count;
        state.calibrations = header.calibrations;
        if header.has_graph {
            table.enable_graph(&mut state);
        }
        drop(state);
        Ok(table.into())
    }
}

struct FileReader<'a> {
    bytes: &'a [u8],
    offset: usize,
}

impl<'a> FileReader<'a> {
    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], LoadError> {
        let (offset, file_length) = (self.offset, self.bytes.len());
        let bytes = self
            .bytes
            .get(offset..offset.saturating_add(length))
            .ok_or_else(|| {
                LoadError::Malformed(format!(
                    "{length} bytes at offset={offset} exceed file_length={file_length}"
                ))
            })?;
        self.offset += length;
        Ok(bytes)
    }

    fn read_u32(&mut self) -> Result<u32, LoadError> {
        self.read_bytes(size_of::<u32>())
            .map(bytemuck::pod_read_unaligned)
    }

    fn read_header<T: DeserializeOwned>(&mut self) -> Result<T, LoadError> {
        let offset = self.offset;
        let length = self.read_u32()?;
        postcard::from_bytes(self.read_bytes(length as usize)?)
            .map_err(|error| LoadError::Malformed(format!("header at offset={offset}: {error}")))
    }

    fn read_column(
        &mut self,
        column: &Column<impl Element>,
        slot_count: u32,
    ) -> Result<&'a [u8], LoadError> {
        self.offset = self.offset.next_multiple_of(COLUMN_ALIGNMENT);
        self.read_bytes(
            column
                .get_bytes_per_slot()
                .saturating_mul(slot_count as usize),
        )
    }
}
