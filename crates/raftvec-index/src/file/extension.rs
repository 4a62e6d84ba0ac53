//! The part of a table's header that release 0.3.0 added. It follows the root, where earlier releases
//! ignore it.

use std::cmp::Reverse;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::calibration::{GraphVersion, Profiles};
use crate::coverage::{
    MAX_CHECKED_ROW_COUNT, UncheckedRows, UncoveredRow, UncoveredRows, find_norm_limit,
};
use crate::metric::Metric;
use crate::norm_range::NormRange;
use crate::slots::Slots;
use crate::table::Table;
use crate::table_state::TableState;

#[derive(Serialize, Deserialize)]
pub(super) struct TableExtension {
    profiles: Box<Profiles>,
    unscreened_slots: Vec<u32>,
    deferred_slots: Vec<u32>,
    norm_limit: Option<f32>,
}

impl TableExtension {
    /// Returns `None` if the table has no calibration of this release. After a load, it is then
    /// calibrated, and unless it has cells and no earlier calibration, all its rows are checked first.
    pub fn new(state: &TableState) -> Option<Self> {
        if state.calibrations.lacks_profiles {
            return None;
        }
        let uncovered = &state.uncovered;
        let unscreened_slots = uncovered.unscreened.iter().map(|row| row.slot);
        Some(Self {
            profiles: state.calibrations.get_probe_calibration()?.profiles.into(),
            // The slots of a running batch may have been saved as linked.
            unscreened_slots: unscreened_slots
                .chain(state.linking_slots.iter().copied())
                .collect(),
            deferred_slots: uncovered.deferred.iter().map(|row| row.slot).collect(),
            norm_limit: uncovered.norm_limit,
        })
    }
}

/// Restores the profiles, the norms and the uncovered rows of an otherwise loaded `table`.
pub(super) fn restore_extension(table: &Table, extension: Option<TableExtension>) {
    let state = &mut *table.state.lock();
    let view = state.in_place_view.clone();
    let source = table.pin_loaded_graph(view.as_deref()).slots;
    if table.context.config.metric == Metric::Dot {
        let slots = (0..state.slot_count).filter(|&slot| source.is_linked(slot));
        state.norms = NormRange::from_slots(source, slots);
    }
    let list_rows = |slots: &[u32]| {
        let linked = slots
            .iter()
            .filter(|&&slot| slot < state.slot_count && source.is_linked(slot));
        linked
            .map(|&slot| UncoveredRow::new(source, slot, state.change_count))
            .collect()
    };
    state.uncovered = match &extension {
        Some(extension) => UncoveredRows {
            unscreened: list_rows(&extension.unscreened_slots),
            deferred: list_rows(&extension.deferred_slots),
            norm_limit: extension.norm_limit,
        },
        // The first calibration checks a sample of the edges, as it would have without the restart.
        None if state.has_complete_cells
            && state.calibrations.get_probe_calibration().is_none() =>
        {
            UncoveredRows {
                unscreened: list_rows(&Vec::from_iter(0..state.slot_count)),
                ..UncoveredRows::default()
            }
        }
        None => {
            let slots =
                Vec::from_iter((0..state.slot_count).filter(|&slot| source.is_linked(slot)));
            state.unchecked = UncheckedRows::new(source, slots.clone());
            let metric = table.context.config.metric;
            infer_uncovered_rows(metric, source, state, slots).unwrap_or_default()
        }
    };
    for row in state
        .uncovered
        .unscreened
        .iter()
        .chain(&state.uncovered.deferred)
    {
        table.unlinked.insert(row.slot);
    }
    if state.has_complete_cells {
        state.uncovered.limit_scanned_rows(&table.unlinked);
    }
    Arc::make_mut(&mut state.calibrations)
        .restore_profiles(extension.map(|extension| *extension.profiles));
}

/// Without an extension, each change since a measurement counts as one of the newest rows.
fn infer_uncovered_rows(
    metric: Metric,
    source: &Slots,
    state: &TableState,
    mut linked_slots: Vec<u32>,
) -> Option<UncoveredRows> {
    let count_changes =
        |version: GraphVersion| state.change_count.saturating_sub(version.change_count) as usize;
    let uncalibrated_count = count_changes(state.calibrations.get_probe_calibration()?.version);
    // The screenings of those releases checked no edges.
    let unscreened_count =
        count_changes(state.calibrations.get_screened_version()?).max(MAX_CHECKED_ROW_COUNT);
    let (uncalibrated, calibrated) =
        split_newest_slots(source, &mut linked_slots, uncalibrated_count);
    let (unscreened, screened) = split_newest_slots(source, uncalibrated, unscreened_count);
    // If no row remains of the calibration, every norm counts as high.
    let norm_limit = find_norm_limit(metric, source, calibrated.iter().copied())
        .or((metric == Metric::Dot).then_some(f32::NEG_INFINITY));
    let create_row = |&slot: &u32| UncoveredRow::new(source, slot, state.change_count);
    let screened_rows = screened
        .iter()
        .filter(|_| norm_limit.is_some())
        .map(create_row);
    Some(UncoveredRows {
        unscreened: unscreened.iter().map(create_row).collect(),
        deferred: screened_rows
            .filter(|row| row.has_high_norm(norm_limit))
            .collect(),
        norm_limit,
    })
}

/// Returns up to `count` of `slots` with the greatest row numbers, and the others.
fn split_newest_slots<'a>(
    source: &Slots,
    slots: &'a mut [u32],
    count: usize,
) -> (&'a mut [u32], &'a mut [u32]) {
    if count < slots.len() {
        slots.select_nth_unstable_by_key(count, |&slot| Reverse(source.get_row(slot)));
    }
    slots.split_at_mut(count.min(slots.len()))
}
