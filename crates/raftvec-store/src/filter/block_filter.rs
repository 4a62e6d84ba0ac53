//! Evaluates a filter on the indexes of one block, in three-valued logic: `None` means that only the
//! item itself can decide.

use std::ops::Range;

use raftvec_api::{Condition, PayloadPath, ValueTest};

use super::dictionary::{CodeSet, is_indexable};
use super::value_index::ValueIndex;
use crate::tenant::Tenant;
use crate::view::View;

const MAX_UNION_VISITS_PER_ROW: f32 = 8.0;

/// A [`Condition`] whose keys are resolved to fields, with negations moved to the leaves.
pub(super) enum IndexedCondition {
    All(Vec<Self>),
    Any(Vec<Self>),
    Values {
        field_index: usize,
        test: ValueTest,
        is_negated: bool,
    },
    Unknown,
}

impl IndexedCondition {
    /// `resolve_path` returns the index of a key's field, if it has one.
    pub fn new(
        condition: &Condition,
        view: &View,
        tenant: &Tenant,
        resolve_path: &mut impl FnMut(&PayloadPath) -> Option<usize>,
    ) -> Self {
        let mut convert = |inner| Self::new(inner, view, tenant, resolve_path);
        match condition {
            Condition::And(operands) | Condition::Or(operands) if operands.len() == 1 => {
                convert(&operands[0])
            }
            Condition::And(operands) => Self::All(operands.iter().map(convert).collect()),
            Condition::Or(operands) => Self::Any(operands.iter().map(convert).collect()),
            Condition::Not(inner) => convert(inner).negate(),
            Condition::AnyValue(path, test) if is_indexable(test) => {
                resolve_path(path).map_or(Self::Unknown, |field_index| Self::Values {
                    field_index,
                    test: test.clone(),
                    is_negated: false,
                })
            }
            Condition::HasVector(name) => match view.find_generation(name) {
                Ok(index) if tenant.get_missing_count(index) == 0 => Self::All(Vec::new()),
                _ => Self::Unknown,
            },
            Condition::AnyValue(..) | Condition::HasId(_) => Self::Unknown,
        }
    }

    fn negate(self) -> Self {
        match self {
            Self::All(operands) => Self::Any(operands.into_iter().map(Self::negate).collect()),
            Self::Any(operands) => Self::All(operands.into_iter().map(Self::negate).collect()),
            Self::Values {
                field_index,
                test,
                is_negated,
            } => Self::Values {
                field_index,
                test,
                is_negated: !is_negated,
            },
            Self::Unknown => Self::Unknown,
        }
    }
}

/// Fractions of a block's indexed rows.
#[derive(Clone, Copy)]
struct Estimate {
    /// The rows that [`Node::list_candidates`] visits.
    visited: f32,
    /// The rows that it returns, if conditions are independent.
    selected: f32,
}

/// An [`IndexedCondition`] whose values are resolved to the codes of one block.
enum Node<'a> {
    /// In ascending order of [`Estimate::visited`].
    All(Vec<(Self, Estimate)>),
    Any(Vec<(Self, Estimate)>),
    HasAnyCode(&'a ValueIndex, CodeSet),
    HasNoCode(&'a ValueIndex, CodeSet),
    Unknown,
}

impl<'a> Node<'a> {
    fn new(
        condition: &IndexedCondition,
        indexes: &[Option<&'a ValueIndex>],
        row_count: usize,
    ) -> (Self, Estimate) {
        let convert_all = |operands: &[IndexedCondition]| {
            Vec::from_iter(
                operands
                    .iter()
                    .map(|inner| Self::new(inner, indexes, row_count)),
            )
        };
        let node = match condition {
            IndexedCondition::All(operands) => {
                let mut operands = convert_all(operands);
                operands.sort_by(|left, right| left.1.visited.total_cmp(&right.1.visited));
                Self::All(operands)
            }
            IndexedCondition::Any(operands) => Self::Any(convert_all(operands)),
            IndexedCondition::Values {
                field_index,
                test,
                is_negated,
            } => indexes[*field_index].map_or(Self::Unknown, |index| {
                Self::from_test(index, test, *is_negated)
            }),
            IndexedCondition::Unknown => Self::Unknown,
        };
        let estimate = node.compute_estimate(row_count);
        (node, estimate)
    }

    fn from_test(index: &'a ValueIndex, test: &ValueTest, is_negated: bool) -> Self {
        let codes = index.dictionary.find_codes(test);
        if !is_negated {
            return Self::HasAnyCode(index, codes);
        }
        match index.negate_codes(&codes) {
            Some(negated_codes) => Self::HasAnyCode(index, negated_codes),
            None => Self::HasNoCode(index, codes),
        }
    }

    fn compute_estimate(&self, row_count: usize) -> Estimate {
        let compute_fraction = |index: &ValueIndex, codes| {
            index.iter_postings(codes).map(<[_]>::len).sum::<usize>() as f32 / row_count as f32
        };
        let (visited, selected) = match self {
            Self::All(operands) => (
                operands.first().map_or(1.0, |(_, first)| first.visited),
                operands.iter().map(|(_, inner)| inner.selected).product(),
            ),
            Self::Any(operands) => (
                operands.iter().map(|(_, inner)| inner.visited).sum(),
                operands.iter().map(|(_, inner)| inner.selected).sum(),
            ),
            Self::HasAnyCode(index, codes) => [compute_fraction(index, codes); 2].into(),
            Self::HasNoCode(index, codes) => (1.0, 1.0 - compute_fraction(index, codes)),
            Self::Unknown => (1.0, 1.0),
        };
        Estimate {
            visited,
            selected: f32::clamp(selected, 0.0, 1.0),
        }
    }

    fn is_exact(&self) -> bool {
        match self {
            Self::All(operands) | Self::Any(operands) => {
                operands.iter().all(|(operand, _)| operand.is_exact())
            }
            Self::HasAnyCode(..) | Self::HasNoCode(..) => true,
            Self::Unknown => false,
        }
    }

    #[inline]
    fn test_row(&self, offset: u16) -> Option<bool> {
        match self {
            Self::All(operands) => Self::test_operands(operands, offset, false),
            Self::Any(operands) => Self::test_operands(operands, offset, true),
            Self::HasAnyCode(index, codes) => Some(index.has_any_code(offset, codes)),
            Self::HasNoCode(index, codes) => Some(!index.has_any_code(offset, codes)),
            Self::Unknown => None,
        }
    }

    fn test_operands(
        operands: &[(Self, Estimate)],
        offset: u16,
        decisive_value: bool,
    ) -> Option<bool> {
        let mut result = Some(!decisive_value);
        for (operand, _) in operands {
            match operand.test_row(offset) {
                Some(value) if value == decisive_value => return Some(value),
                Some(_) => {}
                None => result = None,
            }
        }
        result
    }

    /// Lists once each offset below `row_count` for which [`Self::test_row`] is not false.
    fn list_candidates(&self, row_count: usize) -> Vec<u16> {
        match self {
            Self::All(operands) if !operands.is_empty() => {
                let mut offsets = operands[0].0.list_candidates(row_count);
                operands[1..]
                    .iter()
                    .for_each(|(operand, _)| operand.retain_candidates(&mut offsets));
                offsets
            }
            // With much overlap, testing each row until an operand holds is faster.
            Self::Any(operands)
                if self.compute_estimate(row_count).visited <= MAX_UNION_VISITS_PER_ROW =>
            {
                let lists = operands
                    .iter()
                    .map(|(operand, _)| operand.list_candidates(row_count));
                list_distinct_offsets(lists.flatten())
            }
            Self::HasAnyCode(index, codes) => {
                let mut offsets = Vec::from_iter(index.iter_postings(codes)).concat();
                // The index of another operand may cover fewer rows.
                if index.get_row_count() > row_count {
                    offsets.retain(|&offset| usize::from(offset) < row_count);
                }
                if index.is_single_valued() {
                    return offsets;
                }
                list_distinct_offsets(offsets.into_iter())
            }
            Self::All(_) | Self::Any(_) | Self::HasNoCode(..) | Self::Unknown => {
                let mut offsets = Vec::from_iter((0..row_count).map(|offset| offset as u16));
                self.retain_candidates(&mut offsets);
                offsets
            }
        }
    }

    fn retain_candidates(&self, offsets: &mut Vec<u16>) {
        match self {
            Self::HasAnyCode(index, codes) => index.retain_offsets(offsets, codes),
            Self::Unknown => {}
            _ => offsets.retain(|&offset| self.test_row(offset) != Some(false)),
        }
    }
}

fn list_distinct_offsets(offsets: impl Iterator<Item = u16>) -> Vec<u16> {
    let mut seen = fixedbitset::FixedBitSet::with_capacity(1 << u16::BITS);
    offsets.filter(|&offset| !seen.put(offset.into())).collect()
}

pub(super) struct BlockFilter<'a> {
    root: Node<'a>,
    estimate: Estimate,
    /// Ascending offsets before `appended_offsets` that some index is not current for.
    stale_offsets: Vec<u16>,
    /// The block's last rows, which some index lacks.
    appended_offsets: Range<usize>,
}

impl<'a> BlockFilter<'a> {
    /// `indexes` has an element for each field of `condition`.
    pub fn new(
        condition: &IndexedCondition,
        indexes: &[Option<&'a ValueIndex>],
        mut stale_offsets: Vec<u16>,
        appended_offsets: Range<usize>,
    ) -> Self {
        stale_offsets.retain(|&offset| usize::from(offset) < appended_offsets.start);
        // Slots are reused in ascending runs, which the stable sort merges in linear time.
        stale_offsets.sort();
        stale_offsets.dedup();
        let (root, estimate) = Node::new(condition, indexes, appended_offsets.start);
        Self {
            root,
            estimate,
            stale_offsets,
            appended_offsets,
        }
    }

    /// The result is meaningful only for a live row.
    #[inline]
    pub fn test_row(&self, offset: u16) -> Option<bool> {
        self.is_indexed(offset)
            .then(|| self.root.test_row(offset))?
    }

    /// Lists once each indexed row for which [`Self::test_row`] is not false.
    pub fn list_indexed_candidates(&self) -> Vec<u16> {
        let mut offsets = self.root.list_candidates(self.appended_offsets.start);
        if !self.stale_offsets.is_empty() {
            offsets.retain(|&offset| self.is_indexed(offset));
        }
        offsets
    }

    /// Returns whether every live row of [`Self::list_indexed_candidates`] matches.
    pub fn is_exact(&self) -> bool {
        self.root.is_exact()
    }

    /// Iterates over the other rows for which [`Self::test_row`] is not false.
    pub fn iter_unindexed_offsets(&self) -> impl Iterator<Item = u16> {
        let appended_offsets = self.appended_offsets.clone().map(|offset| offset as u16);
        self.stale_offsets.iter().copied().chain(appended_offsets)
    }

    /// Estimates the number of rows that listing all candidates visits.
    pub fn estimate_visited_count(&self) -> f32 {
        self.convert_to_row_count(self.estimate.visited)
    }

    pub fn estimate_candidate_count(&self) -> f32 {
        self.convert_to_row_count(self.estimate.selected)
    }

    fn convert_to_row_count(&self, indexed_fraction: f32) -> f32 {
        indexed_fraction * self.appended_offsets.start as f32 + self.count_unindexed_rows() as f32
    }

    fn count_unindexed_rows(&self) -> usize {
        self.stale_offsets.len() + self.appended_offsets.len()
    }

    #[inline]
    fn is_indexed(&self, offset: u16) -> bool {
        usize::from(offset) < self.appended_offsets.start
            && self.stale_offsets.binary_search(&offset).is_err()
    }
}
