//! Writes an index while it changes.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytemuck::cast_slice;
use raftvec_mutation::Mutation;
use serde::Serialize;

use super::{COLUMN_ALIGNMENT, FORMAT_VERSION, FileHeader, MAGIC, TableHeader};
use crate::context::Context;
use crate::graph::MAX_DEGREE;
use crate::slots::SlotState;
use crate::table::{Pin, Table};
use crate::tenant::Tables;

const BUFFER_BYTES: usize = 256 << 10;

/// Keeps the rows of one log position in an index until they are saved.
pub struct IndexCapture {
    context: Arc<Context>,
    position: u64,
    tables: Vec<CapturedTable>,
}

struct CapturedTable {
    tenant: u32,
    table: Arc<Table>,
    _pin: Pin,
}

impl IndexCapture {
    pub(crate) fn new(
        context: Arc<Context>,
        position: u64,
        tenants: impl Iterator<Item = (u32, Tables)>,
    ) -> Self {
        let mut tables = Vec::new();
        for (tenant, tenant_tables) in tenants {
            tables.extend(tenant_tables.iter().map(|table| CapturedTable {
                tenant,
                table: table.clone(),
                _pin: table.state.lock().pin.clone(),
            }));
        }
        Self {
            context,
            position,
            tables,
        }
    }

    /// Streams the index file to `writer` while appends, maintenance and searches continue.
    ///
    /// # Errors
    ///
    /// Returns the first error of `writer`.
    pub fn save(&self, writer: &mut impl Write) -> io::Result<()> {
        self.write_file(writer)
    }

    fn write_file(&self, writer: &mut dyn Write) -> io::Result<()> {
        let link_count = self.context.link_count.load(Ordering::Relaxed);
        let mut writer = FileWriter {
            output: BufWriter::with_capacity(BUFFER_BYTES, writer),
            offset: 0,
        };
        writer.write_bytes(&MAGIC)?;
        writer.write_bytes(&FORMAT_VERSION.to_le_bytes())?;
        writer.write_header(&FileHeader {
            config: self.context.config,
            position: self.position,
            table_count: self.tables.len() as u64,
        })?;
        for captured in &self.tables {
            write_table(&mut writer, captured.tenant, &captured.table)?;
        }
        writer.output.flush()?;
        self.context
            .saved_link_count
            .fetch_max(link_count, Ordering::Relaxed);
        Ok(())
    }
}

/// The states are copied first and define the file's contents. A slot that is linked in the copy has
/// all its edges by then. One that is linked later is saved as unlinked, without any edges.
fn write_table(writer: &mut FileWriter, tenant: u32, table: &Table) -> io::Result<()> {
    let (header, mut states) = copy_metadata(tenant, table);
    writer.write_header(&header)?;
    if header.has_graph {
        writer.start_column()?;
        for slot in 0..header.slot_count {
            let mut words = [0; MAX_DEGREE];
            if is_graph_node(&states, slot) {
                let list = table.adjacency.lock_list(slot);
                let edges = list
                    .iter()
                    .filter(|edge| is_graph_node(&states, edge.get_target()));
                words
                    .iter_mut()
                    .zip(edges)
                    .for_each(|(word, edge)| *word = edge.0);
            }
            writer.write_bytes(cast_slice(&words))?;
        }
    }
    writer.start_column()?;
    for slot in 0..header.slot_count {
        writer.write_bytes(&table.slots.get_row(slot).to_le_bytes())?;
    }
    write_records(writer, table, &states)?;

    if raftvec_mutation::is_enabled(Mutation::WrongIndexPosition) && header.has_graph {
        let unlinked = states
            .iter_mut()
            .filter(|state| **state == SlotState::Unlinked);
        unlinked.for_each(|state| *state = SlotState::Linked);
    }
    writer.start_column()?;
    writer.write_bytes(cast_slice(&states))
}

fn write_records(writer: &mut FileWriter, table: &Table, states: &[SlotState]) -> io::Result<()> {
    writer.start_column()?;
    let mut buffer = vec![0; table.quantizer.get_record_word_count()];
    for (slot, state) in (0..).zip(states) {
        if state.is_searchable() {
            writer.write_bytes(cast_slice(table.slots.get_record(slot).0))?;
        } else {
            // The capture's pin does not keep an append from reusing this slot. The lock does.
            let guard = table.state.lock();
            buffer.copy_from_slice(table.slots.get_record(slot).0);
            drop(guard);
            writer.write_bytes(cast_slice(&buffer))?;
        }
    }
    Ok(())
}

fn copy_metadata(tenant: u32, table: &Table) -> (TableHeader, Vec<SlotState>) {
    let slot_count = table.state.lock().slot_count;
    let states: Vec<SlotState> = (0..slot_count)
        .map(|slot| table.slots.get_state(slot))
        .collect();
    // Read after the states, so that `has_graph` is set if any of them is linked.
    let state = table.state.lock();
    let header = TableHeader {
        tenant,
        center: table.quantizer.get_center().to_vec(),
        slot_count,
        has_graph: state.has_graph,
        entry_points: state
            .entry_points
            .iter()
            .copied()
            .filter(|&slot| is_graph_node(&states, slot))
            .collect(),
        change_count: state.change_count,
        checked_change_count: state.checked_change_count,
        calibrations: state.calibrations.clone(),
    };
    (header, states)
}

fn is_graph_node(states: &[SlotState], slot: u32) -> bool {
    matches!(
        states.get(slot as usize),
        Some(SlotState::Linked | SlotState::Deleted)
    )
}

struct FileWriter<'a> {
    output: BufWriter<&'a mut dyn Write>,
    offset: usize,
}

impl FileWriter<'_> {
    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.offset += bytes.len();
        self.output.write_all(bytes)
    }

    fn write_header(&mut self, header: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(header).map_err(io::Error::other)?;
        self.write_bytes(&(bytes.len() as u32).to_le_bytes())?;
        self.write_bytes(&bytes)
    }

    fn start_column(&mut self) -> io::Result<()> {
        let padding = self.offset.next_multiple_of(COLUMN_ALIGNMENT) - self.offset;
        self.write_bytes(&[0; COLUMN_ALIGNMENT][..padding])
    }
}
