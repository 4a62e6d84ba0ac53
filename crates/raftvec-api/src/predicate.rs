//! Validates a [`Filter`] and evaluates it on items.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds};

use crate::exact_number::ExactNumber;
use crate::filter::Kind;
use crate::limits::{MAX_FILTER_CONDITION_COUNT, MAX_FILTER_DEPTH};
use crate::validation::require_field;
use crate::{
    Error, Filter, ItemId, MatchValue, Number, PayloadPath, PayloadValue, RangeCondition, Result,
    match_value, number,
};

/// The parts of an item that a filter can test. Only those that it does test are requested.
pub trait FilterSubject {
    /// Returns the item's id.
    fn get_id(&self) -> ItemId;
    /// Returns the item's JSON payload, which may be empty.
    fn get_payload(&self) -> &[u8];
    /// Returns whether the item has a vector of `generation`.
    fn has_vector(&self, generation: &str) -> bool;
}

/// A validated filter.
#[derive(Clone, Debug)]
pub struct Predicate {
    root: Condition,
    generations: BTreeSet<String>,
}

impl Predicate {
    /// Checks `filter` against the limits and prepares it for evaluation.
    pub fn compile(filter: &Filter) -> Result<Self> {
        let mut compiler = Compiler::default();
        let root = compiler.compile_filter(filter, 1)?;
        Ok(Self {
            root,
            generations: compiler.generations,
        })
    }

    /// Returns whether the filter holds for `subject`.
    pub fn matches(&self, subject: &impl FilterSubject) -> bool {
        self.root.matches(subject)
    }

    /// Lists the generations that `has_vector` conditions name.
    pub fn list_generations(&self) -> impl Iterator<Item = &str> {
        self.generations.iter().map(String::as_str)
    }
}

#[derive(Clone, Debug)]
enum Condition {
    And(Vec<Self>),
    Or(Vec<Self>),
    Not(Box<Self>),
    /// Some value at the path passes the test.
    AnyValue(PayloadPath, ValueTest),
    HasId(BTreeSet<ItemId>),
    HasVector(String),
}

impl Condition {
    fn matches(&self, subject: &impl FilterSubject) -> bool {
        match self {
            Self::And(conditions) => conditions.iter().all(|inner| inner.matches(subject)),
            Self::Or(conditions) => conditions.iter().any(|inner| inner.matches(subject)),
            Self::Not(condition) => !condition.matches(subject),
            Self::AnyValue(path, test) => {
                let mut is_match = false;
                path.visit_values(subject.get_payload(), |value| {
                    is_match |= test.matches(value)
                });
                is_match
            }
            Self::HasId(ids) => ids.contains(&subject.get_id()),
            Self::HasVector(generation) => subject.has_vector(generation),
        }
    }
}

#[derive(Clone, Debug)]
enum ValueTest {
    Exists,
    In(ValueSet),
    NotIn(ValueSet),
    Range(NumberRanges),
}

impl ValueTest {
    fn matches(&self, value: PayloadValue<'_>) -> bool {
        match self {
            Self::Exists => true,
            Self::In(values) => values.contains(value),
            Self::NotIn(values) => !values.contains(value),
            Self::Range(ranges) => value
                .as_number()
                .is_some_and(|number| ranges.iter().all(|range| range.contains(&number))),
        }
    }
}

#[derive(Clone, Debug, Default)]
struct ValueSet {
    texts: BTreeSet<String>,
    integers: BTreeSet<i128>,
    booleans: BTreeSet<bool>,
}

impl ValueSet {
    fn new(values: &[MatchValue]) -> Result<Self> {
        let mut set = Self::default();
        for value in values {
            match require_field("filter match value", &value.kind)? {
                match_value::Kind::Text(text) => set.texts.insert(text.clone()),
                match_value::Kind::Integer(integer) => set.integers.insert((*integer).into()),
                match_value::Kind::Boolean(boolean) => set.booleans.insert(*boolean),
            };
        }
        Ok(set)
    }

    fn contains(&self, value: PayloadValue<'_>) -> bool {
        match value {
            PayloadValue::Text(text) => self.texts.contains(text),
            PayloadValue::Integer(integer) => self.integers.contains(&integer),
            PayloadValue::Boolean(boolean) => self.booleans.contains(&boolean),
            PayloadValue::Float(_) | PayloadValue::Object => false,
        }
    }
}

#[derive(Default)]
struct Compiler {
    condition_count: usize,
    generations: BTreeSet<String>,
}

impl Compiler {
    fn compile_filter(&mut self, filter: &Filter, depth: usize) -> Result<Condition> {
        self.count_condition(depth)?;
        let test_key =
            |key: &str, test| PayloadPath::parse(key).map(|path| Condition::AnyValue(path, test));
        Ok(match require_field("filter condition", &filter.kind)? {
            Kind::And(list) => Condition::And(self.compile_list(&list.filters, depth + 1)?),
            Kind::Or(list) => Condition::Or(self.compile_list(&list.filters, depth + 1)?),
            Kind::Not(inner) => Condition::Not(Box::new(self.compile_filter(inner, depth + 1)?)),
            Kind::MatchAny(any) => test_key(&any.key, ValueTest::In(ValueSet::new(&any.values)?))?,
            Kind::MatchExcept(except) => test_key(
                &except.key,
                ValueTest::NotIn(ValueSet::new(&except.values)?),
            )?,
            Kind::Range(range) => test_key(&range.key, ValueTest::Range(compile_range(range)?))?,
            Kind::IsEmpty(key) => Condition::Not(Box::new(test_key(key, ValueTest::Exists)?)),
            Kind::HasId(list) => {
                for id in &list.ids {
                    id.validate()
                        .map_err(|error| error.add_context("filter has_id"))?;
                }
                Condition::HasId(list.ids.iter().cloned().collect())
            }
            Kind::HasVector(generation) => {
                self.generations.insert(generation.clone());
                Condition::HasVector(generation.clone())
            }
        })
    }

    fn compile_list(&mut self, filters: &[Filter], depth: usize) -> Result<Vec<Condition>> {
        filters
            .iter()
            .map(|filter| self.compile_filter(filter, depth))
            .collect()
    }

    fn count_condition(&mut self, depth: usize) -> Result<()> {
        self.condition_count += 1;
        if depth > MAX_FILTER_DEPTH {
            return Err(Error::invalid_argument(format!(
                "filter is nested more than {MAX_FILTER_DEPTH} levels deep"
            )));
        }
        if self.condition_count > MAX_FILTER_CONDITION_COUNT {
            return Err(Error::invalid_argument(format!(
                "filter has more than {MAX_FILTER_CONDITION_COUNT} conditions"
            )));
        }
        Ok(())
    }
}

/// The exclusive and the inclusive bounds of a range condition.
type NumberRanges = [(Bound<ExactNumber>, Bound<ExactNumber>); 2];

fn compile_range(range: &RangeCondition) -> Result<NumberRanges> {
    let compile_bound = |name: &str, number: Option<Number>, create_bound: fn(_) -> _| {
        let Some(number) = number else {
            return Ok(Bound::Unbounded);
        };
        match *require_field(name, &number.kind)? {
            number::Kind::Float(float) if !float.is_finite() => {
                Err(Error::invalid_argument(format!(
                    "filter range on key {:?} has {name}={float}; bounds must be finite",
                    range.key
                )))
            }
            kind => Ok(create_bound(kind.into())),
        }
    };
    Ok([
        (
            compile_bound("gt", range.gt, Bound::Excluded)?,
            compile_bound("lt", range.lt, Bound::Excluded)?,
        ),
        (
            compile_bound("gte", range.gte, Bound::Included)?,
            compile_bound("lte", range.lte, Bound::Included)?,
        ),
    ])
}
