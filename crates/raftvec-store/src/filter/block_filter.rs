//! Evaluates a filter on the indexes of one block, in three-valued logic: `None` means that only the
//! item itself can decide.

use std::ops::{BitAnd, BitOr, Range};

use raftvec_api::{Condition, PayloadPath, ValueTest};
use raftvec_index::BlockBitmap;

use super::dictionary::{CodeSet, RangeHint, is_indexable};
use super::value_index::ValueIndex;
use crate::tenant::Tenant;
use crate::view::View;

/// A [`Condition`] whose keys are resolved to fields, with negations moved to the leaves.
pub(super) enum IndexedCondition {
    All(Vec<Self>),
    Any(Vec<Self>),
    Values {
        field_index: usize,
        test: ValueTest,
        is_negated: bool,
        hint: RangeHint,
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
                    hint: RangeHint::default(),
                })
            }
            Condition::Alternatives(alternatives) => {
                let (path, test) = alternatives.to_required_test();
                let required = Condition::AnyValue(path.clone(), test);
                Self::All(vec![
                    Self::new(&required, view, tenant, resolve_path),
                    Self::Unknown,
                ])
            }
            Condition::HasVector(name) => match view.resolve_generation(name) {
                Ok(index) if tenant.get_missing_count(index) == 0 => Self::All(Vec::new()),
                _ => Self::Unknown,
            },
            Condition::AnyValue(..)
            | Condition::HasId(_)
            | Condition::InIdSlices(_)
            | Condition::AnyText(..)
            | Condition::MinShould(..)
            | Condition::Nested(..)
            | Condition::ValuesCount(..) => Self::Unknown,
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
                hint,
            } => Self::Values {
                field_index,
                test,
                is_negated: !is_negated,
                hint,
            },
            Self::Unknown => Self::Unknown,
        }
    }
}

/// An [`IndexedCondition`] whose values are resolved to the codes of one block.
enum Node<'a> {
    All(Vec<Self>),
    Any(Vec<Self>),
    HasAnyCode(&'a ValueIndex, CodeSet),
    HasNoCode(&'a ValueIndex, CodeSet),
    Unknown,
}

impl<'a> Node<'a> {
    fn new(condition: &IndexedCondition, indexes: &[Option<&'a ValueIndex>]) -> Self {
        let convert_all = |operands: &[IndexedCondition]| {
            Vec::from_iter(operands.iter().map(|inner| Self::new(inner, indexes)))
        };
        match condition {
            IndexedCondition::All(operands) => Self::All(convert_all(operands)),
            IndexedCondition::Any(operands) => Self::Any(convert_all(operands)),
            IndexedCondition::Values {
                field_index,
                test,
                is_negated,
                hint,
            } => indexes[*field_index].map_or(Self::Unknown, |index| {
                Self::from_codes(index, index.dictionary.find_codes(test, hint), *is_negated)
            }),
            IndexedCondition::Unknown => Self::Unknown,
        }
    }

    fn from_codes(index: &'a ValueIndex, codes: CodeSet, is_negated: bool) -> Self {
        if !is_negated {
            return Self::HasAnyCode(index, codes);
        }
        match index.negate_codes(&codes) {
            Some(negated_codes) => Self::HasAnyCode(index, negated_codes),
            None => Self::HasNoCode(index, codes),
        }
    }

    /// Estimates the fraction of `row_count` rows that [`Self::select_rows`] selects, if conditions
    /// are independent.
    fn estimate_selectivity(&self, row_count: usize) -> f32 {
        let estimate_operand = |operand: &Self| operand.estimate_selectivity(row_count);
        let compute_fraction = |index: &ValueIndex, codes| {
            index.count_postings(codes) as f32 / row_count.max(1) as f32
        };
        let selectivity = match self {
            Self::All(operands) => operands.iter().map(estimate_operand).product(),
            Self::Any(operands) => operands.iter().map(estimate_operand).sum(),
            Self::HasAnyCode(index, codes) => compute_fraction(index, codes),
            Self::HasNoCode(index, codes) => 1.0 - compute_fraction(index, codes),
            Self::Unknown => 1.0,
        };
        selectivity.clamp(0.0, 1.0)
    }

    fn is_exact(&self) -> bool {
        match self {
            Self::All(operands) | Self::Any(operands) => operands.iter().all(Self::is_exact),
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

    fn prefetch_row(&self, offset: u16) {
        match self {
            Self::All(operands) | Self::Any(operands) => operands
                .iter()
                .for_each(|operand| operand.prefetch_row(offset)),
            Self::HasAnyCode(index, _) | Self::HasNoCode(index, _) => index.prefetch_row(offset),
            Self::Unknown => {}
        }
    }

    fn test_operands(operands: &[Self], offset: u16, short_circuit_value: bool) -> Option<bool> {
        let mut result = Some(!short_circuit_value);
        for operand in operands {
            match operand.test_row(offset) {
                Some(value) if value == short_circuit_value => return Some(value),
                Some(_) => {}
                None => result = None,
            }
        }
        result
    }

    /// Sets `bitmap` to the indexed rows for which [`Self::test_row`] is not false. The bits of
    /// other offsets are arbitrary.
    fn select_rows(&self, bitmap: &mut BlockBitmap) {
        match self {
            Self::All(operands) => Self::combine_operands(operands, bitmap, u64::MAX, u64::bitand),
            Self::Any(operands) => Self::combine_operands(operands, bitmap, 0, u64::bitor),
            Self::HasAnyCode(index, codes) => index.select_rows(codes, bitmap),
            Self::HasNoCode(index, codes) => {
                index.select_rows(codes, bitmap);
                bitmap.0.iter_mut().for_each(|word| *word = !*word);
            }
            Self::Unknown => bitmap.0.fill(u64::MAX),
        }
    }

    fn combine_operands(
        operands: &[Self],
        bitmap: &mut BlockBitmap,
        neutral_word: u64,
        combine: impl Fn(u64, u64) -> u64,
    ) {
        let Some((first, others)) = operands.split_first() else {
            return bitmap.0.fill(neutral_word);
        };
        first.select_rows(bitmap);
        let mut other_bitmap = BlockBitmap::EMPTY;
        for operand in others {
            operand.select_rows(&mut other_bitmap);
            bitmap.combine_words(&other_bitmap.0, &combine);
        }
    }
}

pub(super) struct BlockFilter<'a> {
    root: Node<'a>,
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
        Self {
            root: Node::new(condition, indexes),
            stale_offsets,
            appended_offsets,
        }
    }

    /// Creates a filter that matches no row of a block.
    pub fn match_none(row_count: usize) -> Self {
        Self::new(
            &IndexedCondition::Any(Vec::new()),
            &[],
            Vec::new(),
            row_count..row_count,
        )
    }

    pub fn prefetch_row(&self, offset: u16) {
        self.root.prefetch_row(offset);
    }

    /// The result is meaningful only for a live row.
    #[inline]
    pub fn test_row(&self, offset: u16) -> Option<bool> {
        self.is_indexed(offset)
            .then(|| self.root.test_row(offset))?
    }

    /// Sets `bitmap` to the indexed rows for which [`Self::test_row`] is not false.
    pub fn select_indexed_rows(&self, bitmap: &mut BlockBitmap) {
        self.root.select_rows(bitmap);
        bitmap.truncate(self.appended_offsets.start);
        bitmap.combine_offsets(&self.stale_offsets, |word, bit| word & !bit);
    }

    /// Returns whether every live row of [`Self::select_indexed_rows`] matches.
    pub fn is_exact(&self) -> bool {
        self.root.is_exact()
    }

    /// Iterates over the other rows for which [`Self::test_row`] is not false.
    pub fn iter_unindexed_offsets(&self) -> impl Iterator<Item = u16> {
        let appended_offsets = self.appended_offsets.clone().map(|offset| offset as u16);
        self.stale_offsets.iter().copied().chain(appended_offsets)
    }

    /// Estimates the number of rows for which [`Self::test_row`] is not false.
    pub fn estimate_candidate_count(&self) -> f32 {
        let indexed_count = self.appended_offsets.start;
        let unindexed_count = self.stale_offsets.len() + self.appended_offsets.len();
        self.root.estimate_selectivity(indexed_count) * indexed_count as f32
            + unindexed_count as f32
    }

    #[inline]
    fn is_indexed(&self, offset: u16) -> bool {
        usize::from(offset) < self.appended_offsets.start
            && self.stale_offsets.binary_search(&offset).is_err()
    }
}
