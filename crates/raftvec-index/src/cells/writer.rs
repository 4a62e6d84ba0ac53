//! Applies changes to the unpublished copy of a directory, and keeps the locations in step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hashbrown::HashSet;

use super::cell::{Cell, CellHeader, CellKind, Task};
use super::directory::{Directory, Group};
use super::encoding::{Centroid, EncodedRow};
use super::layout::{LANE_COUNT, Layout};
use super::locations::{Location, Locations, MAX_CELL_COUNT};

/// The cell for which a row was encoded, without the writer's lock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    /// The open cell of the kind `Overflow`.
    Overflow,
    /// The open cell of the kind `Exact`.
    Exact,
    /// The routed cell with this index in the directory that the encoder read.
    Routed(usize),
}

/// Encoded rows by their target.
pub(super) type RowBatches = BTreeMap<Target, Vec<EncodedRow>>;

pub(super) struct Writer {
    layout: Layout,
    pub directory: Directory,
    locations: Arc<Locations>,
    /// The centroid of the cells that are not routed.
    origin: Centroid,
    free_indexes: BTreeSet<usize>,
    /// The cells that need maintenance, most urgent first.
    pub due_tasks: BTreeSet<(Task, usize)>,
    /// For each cell with a running task, the slots that were removed from any cell since the task started.
    /// Such a slot may hold another row by now.
    pub running_tasks: BTreeMap<usize, HashSet<u32>>,
}

impl Writer {
    pub fn new(layout: Layout, locations: Arc<Locations>, origin: Centroid) -> Self {
        Self {
            layout,
            directory: Directory::default(),
            locations,
            origin,
            free_indexes: BTreeSet::new(),
            due_tasks: BTreeSet::new(),
            running_tasks: BTreeMap::new(),
        }
    }

    /// Returns the directory to publish.
    pub fn copy_directory(&self) -> Arc<Directory> {
        Arc::new(Directory {
            location_revision: self.locations.get_revision(),
            ..self.directory.clone()
        })
    }

    /// Adds a group whose routing codes and locations are set.
    pub fn add_group(&mut self, group: Group) {
        let first_index = self.directory.groups.len() * LANE_COUNT;
        for (cell, index) in group.cells.iter().zip(first_index..) {
            let Some(cell) = cell else {
                self.free_indexes.insert(index);
                continue;
            };
            self.directory.totals.add_cell(cell, 1);
            (self.due_tasks).extend(cell.find_due_task().map(|task| (task, index)));
            if cell.header.kind != CellKind::Routed {
                self.directory.unrouted_indexes.push(index);
            }
        }
        self.directory.groups.push(group.into());
        self.directory.group_revisions.push(1);
    }

    /// Returns the index of `cell`. The caller sets the locations of any rows in it.
    pub fn add_cell(&mut self, cell: Cell) -> usize {
        let groups = &mut self.directory.groups;
        if self.free_indexes.is_empty() {
            let end = (groups.len() + 1) * LANE_COUNT;
            assert!(
                end <= MAX_CELL_COUNT,
                "a table needs over {MAX_CELL_COUNT} cells"
            );
            self.free_indexes.extend(end - LANE_COUNT..end);
            groups.push(Group::new(self.layout).into());
            self.directory.group_revisions.push(1);
        }
        let index = self.free_indexes.pop_first().expect("an index is free");
        if cell.header.kind == CellKind::Routed {
            let group = Arc::make_mut(&mut groups[index / LANE_COUNT]);
            group.set_centroid(self.layout, index % LANE_COUNT, &cell);
        } else {
            self.directory.unrouted_indexes.push(index);
        }
        self.replace_cell(index, |entry| *entry = Some(cell.into()));
        index
    }

    /// The only way to change a cell. It updates all that is derived from the cell.
    fn replace_cell(&mut self, index: usize, replace: impl FnOnce(&mut Option<Arc<Cell>>)) {
        self.directory.group_revisions[index / LANE_COUNT] += 1;
        let Directory { groups, totals, .. } = &mut self.directory;
        let group = Arc::make_mut(&mut groups[index / LANE_COUNT]);
        let entry = &mut group.cells[index % LANE_COUNT];
        if let Some(cell) = entry {
            totals.add_cell(cell, -1);
            if let Some(task) = cell.find_due_task() {
                self.due_tasks.remove(&(task, index));
            }
        }
        replace(entry);
        if let Some(cell) = entry {
            totals.add_cell(cell, 1);
            (self.due_tasks).extend(cell.find_due_task().map(|task| (task, index)));
        }
        group.update_lane(index % LANE_COUNT);
    }

    pub fn edit_cell(&mut self, index: usize, edit: impl FnOnce(&mut Cell)) {
        self.replace_cell(index, |entry| {
            edit(Arc::make_mut(
                entry.as_mut().expect("the cell index is in use"),
            ));
        });
    }

    /// Adds up to `get_free_count` rows to a cell.
    pub fn append_to_cell(&mut self, cell_index: usize, rows: &[EncodedRow]) {
        let (layout, locations) = (self.layout, self.locations.clone());
        self.edit_cell(cell_index, |cell| {
            if cell.needs_merge(rows.len()) {
                locations.start_revision();
            }
            cell.append_rows(layout, rows, |slot, position| {
                locations.set_location(
                    slot,
                    Some(Location {
                        cell_index,
                        position,
                    }),
                );
            });
        });
    }

    /// Returns the open cell of `target`, unless it was closed or replaced since `encoder_directory`.
    pub fn resolve_target(
        &mut self,
        target: Target,
        encoder_directory: &Directory,
    ) -> Option<usize> {
        let kind = match target {
            Target::Overflow => CellKind::Overflow,
            Target::Exact => CellKind::Exact,
            Target::Routed(index) => {
                let cell = self.directory.find_cell(index)?;
                let is_same = (cell.centroid).is_same(&encoder_directory.get_cell(index).centroid);
                return (cell.header.is_open && is_same).then_some(index);
            }
        };
        let mut indexes = self.directory.unrouted_indexes.iter().rev().copied();
        let open_index = indexes.find(|&index| {
            let header = self.directory.get_cell(index).header;
            header.kind == kind && header.is_open
        });
        Some(open_index.unwrap_or_else(|| {
            self.add_cell(Cell::new(
                CellHeader::new(kind, 0.0, 0),
                self.origin.clone(),
            ))
        }))
    }

    /// Adds new rows to an open cell. A full cell is closed, and another with its centroid takes the rest,
    /// so an append never waits for maintenance, and no task has more rows than one cell.
    pub fn append_new_rows(&mut self, mut index: usize, mut rows: &[EncodedRow]) {
        while !rows.is_empty() {
            let cell = self.directory.get_cell(index);
            if cell.get_free_count() == 0 {
                let header = CellHeader {
                    built_count: 0,
                    ..cell.header
                };
                let successor = Cell::new(header, cell.centroid.clone());
                self.edit_cell(index, |cell| cell.header.is_open = false);
                index = self.add_cell(successor);
                continue;
            }
            let accepted;
            (accepted, rows) = rows.split_at(rows.len().min(cell.get_free_count()));
            self.append_to_cell(index, accepted);
            self.edit_cell(index, |cell| cell.record_changes(accepted.len()));
        }
    }

    /// Takes a row out of its cell, to append it to another one. Returns the index of the former.
    pub fn detach_slot(&mut self, slot: u32) -> usize {
        let location = self.locations.find_location(slot);
        let location = location.expect("a slot that was not removed has a location");
        self.locations.start_revision();
        self.edit_cell(location.cell_index, |cell| {
            cell.remove_position(location.position)
        });
        location.cell_index
    }

    /// Does nothing unless a cell has `slot`.
    pub fn remove_slot(&mut self, slot: u32) {
        let Some(location) = self.locations.find_location(slot) else {
            return;
        };
        self.locations.set_location(slot, None);
        self.edit_cell(location.cell_index, |cell| {
            cell.remove_position(location.position);
            cell.record_changes(1);
        });
        for removed_slots in self.running_tasks.values_mut() {
            removed_slots.insert(slot);
        }
        self.reclaim_space(location.cell_index);
    }

    /// Drops an empty cell, and compacts one with many dead rows. A running task does so when it ends.
    pub fn reclaim_space(&mut self, cell_index: usize) {
        if self.running_tasks.contains_key(&cell_index) {
            return;
        }
        let (cell, layout) = (self.directory.get_cell(cell_index), self.layout);
        if cell.row_count == 0 {
            self.locations.start_revision();
            self.replace_cell(cell_index, |entry| *entry = None);
            (self.directory.unrouted_indexes).retain(|&index| index != cell_index);
            self.free_indexes.insert(cell_index);
        } else if cell.needs_compaction() {
            let locations = self.locations.clone();
            locations.start_revision();
            self.edit_cell(cell_index, |cell| {
                cell.merge_blocks(layout, &[], |slot, position| {
                    locations.set_location(
                        slot,
                        Some(Location {
                            cell_index,
                            position,
                        }),
                    );
                });
            });
        }
    }
}
