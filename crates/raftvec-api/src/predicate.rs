//! Validates a [`Filter`] and evaluates it on items.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;

use uuid::Uuid;

use crate::array_conditions::{ArrayElements, has_value_count};
use crate::datetime::parse_datetime;
use crate::exact_number::ExactNumber;
use crate::filter::Kind;
use crate::limits::{MAX_FILTER_CONDITION_COUNT, MAX_FILTER_DEPTH};
use crate::text_test::TextTest;
use crate::validation::require_field;
use crate::{
    Alternatives, CLUSTER_VERSION_3, CLUSTER_VERSION_4, Conversion, DatetimeRangeCondition, Error,
    Filter, ItemId, MAX_CLUSTER_VERSION, MatchCondition, MatchValue, NestedCondition, Number,
    PayloadFieldType, PayloadPath, PayloadValue, RangeCondition, Result, match_value, number,
};

/// The parts of an item that a filter can test. Only those that it does test are requested.
pub trait FilterSubject {
    /// Returns the item's id.
    fn get_id(&self) -> ItemId;
    /// Returns the item's JSON payload, which may be empty.
    fn get_payload(&self) -> &[u8];
    /// Returns whether the item has a vector of `generation`.
    fn has_vector(&self, generation: &str) -> bool;
    /// Returns whether a condition may parse `byte_count` more bytes. Otherwise the result is arbitrary.
    fn admit_parsing(&self, _byte_count: usize) -> bool {
        true
    }
}

/// A validated filter.
#[derive(Clone, Debug)]
pub struct Predicate {
    root: Condition,
    condition_count: usize,
    generations: BTreeSet<String>,
}

impl Predicate {
    /// Checks `filter` against the limits and prepares it for evaluation.
    pub fn compile(filter: &Filter) -> Result<Self> {
        Self::compile_for_version(filter, MAX_CLUSTER_VERSION)
    }

    /// Like [`Self::compile`], with the meaning that `filter` has in a log of `format_version`.
    pub fn compile_for_version(filter: &Filter, format_version: u32) -> Result<Self> {
        Self::compile_for_shard(filter, format_version, &BTreeMap::new())
    }

    /// Like [`Self::compile_for_version`], with the [`PayloadFieldType`] of each declared key.
    pub fn compile_for_shard(
        filter: &Filter,
        format_version: u32,
        field_types: &BTreeMap<String, i32>,
    ) -> Result<Self> {
        let uuid_keys = field_types.iter().filter(|&(_, &field_type)| {
            field_type == i32::from(PayloadFieldType::Uuid) && format_version >= CLUSTER_VERSION_4
        });
        let mut compiler = Compiler {
            format_version,
            uuid_keys: uuid_keys.map(|(key, _)| key.as_str()).collect(),
            ..Compiler::default()
        };
        if format_version >= CLUSTER_VERSION_3 {
            compiler.exclusion_condition_count = filter.count_exclusion_conditions();
        }
        let depth = usize::from(compiler.exclusion_condition_count == 0);
        let root = compiler.compile_filter(filter, depth, false)?;
        Ok(Self {
            root,
            condition_count: compiler.condition_count,
            generations: compiler.generations,
        })
    }

    /// Returns whether the filter holds for `subject`.
    pub fn matches(&self, subject: &impl FilterSubject) -> bool {
        self.root.matches(subject)
    }

    /// Returns the filter's outermost condition.
    pub fn get_root(&self) -> &Condition {
        &self.root
    }

    /// Returns the number of conditions in the filter as it was written.
    pub fn get_condition_count(&self) -> usize {
        self.condition_count
    }

    /// Returns ids among which every match is, if a `has_id` condition requires that.
    pub fn find_required_ids(&self) -> Option<&BTreeSet<ItemId>> {
        self.root.find_required_ids()
    }

    /// Lists the generations that `has_vector` conditions name.
    pub fn list_generations(&self) -> impl Iterator<Item = &str> {
        self.generations.iter().map(String::as_str)
    }
}

/// A part of a [`Predicate`].
#[derive(Clone, Debug)]
pub enum Condition {
    /// All operands hold.
    And(Vec<Self>),
    /// Some operand holds.
    Or(Vec<Self>),
    /// Like `Or`, for many operands that test the same key.
    Alternatives(Alternatives),
    /// The operand does not hold.
    Not(Box<Self>),
    /// Some value at the path passes the test.
    AnyValue(PayloadPath, ValueTest),
    /// The item has one of the ids.
    HasId(BTreeSet<ItemId>),
    /// The item's id is in one of the slices.
    InIdSlices(crate::IdSlices),
    /// The item has a vector of the generation.
    HasVector(String),
    /// Some string at the path passes the test.
    AnyText(PayloadPath, TextTest),
    /// At least this many operands hold.
    MinShould(usize, Vec<Self>),
    /// The operand, whose keys are relative to an element, holds for one of the elements.
    Nested(ArrayElements, Box<Self>),
    /// The size of some value at the strict path is in the range.
    ValuesCount(PayloadPath, RangeInclusive<ExactNumber>),
}

impl Condition {
    /// Returns the key and the values if this is an `In` test, negated exactly if `is_negated`.
    fn as_value_list(
        &mut self,
        is_negated: bool,
    ) -> Option<(&PayloadPath, &mut Vec<PayloadValue<String>>)> {
        match self {
            Self::Not(inner) if is_negated => inner.as_value_list(false),
            Self::AnyValue(path, ValueTest::In(values)) if !is_negated => Some((path, values)),
            _ => None,
        }
    }

    fn find_required_ids(&self) -> Option<&BTreeSet<ItemId>> {
        match self {
            Self::And(operands) => operands
                .iter()
                .filter_map(Self::find_required_ids)
                .min_by_key(|ids| ids.len()),
            Self::Or(operands) if operands.len() == 1 => operands[0].find_required_ids(),
            Self::HasId(ids) => Some(ids),
            _ => None,
        }
    }

    pub(crate) fn matches(&self, subject: &impl FilterSubject) -> bool {
        match self {
            Self::Alternatives(alternatives) => alternatives.matches(subject),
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
            Self::InIdSlices(slices) => slices.contains(&subject.get_id()),
            Self::HasVector(generation) => subject.has_vector(generation),
            Self::AnyText(path, test) => {
                let mut is_match = false;
                path.visit_values(subject.get_payload(), |value| {
                    is_match =
                        is_match || matches!(value, PayloadValue::Text(text) if test.matches(text));
                });
                is_match
            }
            Self::MinShould(min_count, conditions) => {
                let matches = conditions.iter().filter(|inner| inner.matches(subject));
                matches.take(*min_count).count() == *min_count
            }
            Self::Nested(elements, condition) => {
                elements.has_match(subject.get_payload(), |payload| {
                    subject.admit_parsing(payload.len())
                        && condition.matches(&ElementPayload {
                            payload,
                            parent: subject,
                        })
                })
            }
            Self::ValuesCount(path, range) => {
                has_value_count(subject.get_payload(), path.get_fields(), range)
            }
        }
    }

    /// Makes the keys of a nested condition relative to its element.
    pub(crate) fn remove_key_prefix(&mut self, prefix_bytes: usize) {
        match self {
            Self::And(operands) | Self::Or(operands) | Self::MinShould(_, operands) => {
                for operand in operands {
                    operand.remove_key_prefix(prefix_bytes);
                }
            }
            Self::Alternatives(alternatives) => alternatives.remove_key_prefix(prefix_bytes),
            Self::Not(operand) => operand.remove_key_prefix(prefix_bytes),
            Self::AnyValue(path, _) | Self::AnyText(path, _) | Self::ValuesCount(path, _) => {
                path.remove_prefix(prefix_bytes);
            }
            Self::Nested(elements, _) => elements.remove_prefix(prefix_bytes),
            Self::HasId(_) | Self::InIdSlices(_) | Self::HasVector(_) => {}
        }
    }

    /// Lists tests of values that every match passes.
    fn list_required_tests(&self) -> Vec<Self> {
        match self {
            Self::And(operands) => operands
                .iter()
                .flat_map(Self::list_required_tests)
                .collect(),
            Self::AnyValue(..) => vec![self.clone()],
            _ => Vec::new(),
        }
    }
}

/// The subject of a nested condition, which tests only the payload.
struct ElementPayload<'a> {
    payload: &'a [u8],
    parent: &'a dyn FilterSubject,
}

impl FilterSubject for ElementPayload<'_> {
    fn get_id(&self) -> ItemId {
        ItemId::default()
    }

    fn get_payload(&self) -> &[u8] {
        match self.admit_parsing(self.payload.len()) {
            true => self.payload,
            false => &[],
        }
    }

    fn admit_parsing(&self, byte_count: usize) -> bool {
        self.parent.admit_parsing(byte_count)
    }

    fn has_vector(&self, _: &str) -> bool {
        false
    }
}

/// A condition on one payload value. Its lists are sorted and have no duplicates.
#[derive(Clone, Debug)]
pub enum ValueTest {
    /// The value is in the list.
    In(Vec<PayloadValue<String>>),
    /// The value is not in the list.
    NotIn(Vec<PayloadValue<String>>),
    /// The value is a number in the range.
    Range(RangeInclusive<ExactNumber>),
}

impl ValueTest {
    /// Returns whether `value` passes the test.
    pub fn matches(&self, value: PayloadValue<&str>) -> bool {
        let is_in = |values: &[PayloadValue<String>]| {
            values
                .binary_search_by(|other| other.as_borrowed().cmp(&value))
                .is_ok()
        };
        match self {
            Self::In(values) => is_in(values),
            Self::NotIn(values) => !is_in(values),
            Self::Range(range) => {
                matches!(value, PayloadValue::Number(number) if range.contains(&number))
            }
        }
    }
}

fn compile_values(values: &[MatchValue]) -> Result<Vec<PayloadValue<String>>> {
    let values = values.iter().map(|value| {
        Ok(
            match require_field("filter match value", value.kind.as_ref())? {
                match_value::Kind::Text(text) => PayloadValue::Text(text.clone()),
                match_value::Kind::Integer(integer) => {
                    PayloadValue::Number(i128::from(*integer).into())
                }
                match_value::Kind::Boolean(boolean) => PayloadValue::Boolean(*boolean),
            },
        )
    });
    values.collect::<Result<_>>().map(sort_distinct_values)
}

fn sort_distinct_values(mut values: Vec<PayloadValue<String>>) -> Vec<PayloadValue<String>> {
    values.sort_unstable();
    values.dedup();
    values
}

/// Returns the form that [`Conversion::Uuid`] gives to `value`.
fn convert_uuid(value: &PayloadValue<String>) -> Option<PayloadValue<String>> {
    let PayloadValue::Text(text) = value else {
        return None;
    };
    Some(PayloadValue::Text(Uuid::try_parse(text).ok()?.to_string()))
}

#[derive(Default)]
struct Compiler<'a> {
    format_version: u32,
    /// The keys that are declared with the type UUID.
    uuid_keys: Vec<&'a str>,
    condition_count: usize,
    /// The conditions of [`Filter::exclude_slices`], to which the limit does not apply.
    exclusion_condition_count: usize,
    generations: BTreeSet<String>,
    /// In a nested condition: the key of its elements, and a dot.
    key_prefix: String,
}

impl Compiler<'_> {
    fn compile_filter(
        &mut self,
        filter: &Filter,
        depth: usize,
        is_strict: bool,
    ) -> Result<Condition> {
        self.count_condition(depth)?;
        // Before version 4, other replicas may run a release that does not know the field.
        let is_strict =
            is_strict || filter.has_strict_keys && self.format_version >= CLUSTER_VERSION_4;
        let key_prefix = self.key_prefix.clone();
        let parse_strict_key =
            |key: &str| PayloadPath::parse_as(&format!("{key_prefix}{key}"), true);
        let parse_key = |key: &str| match key_prefix.is_empty() {
            true => PayloadPath::parse_as(key, is_strict),
            false => parse_strict_key(key),
        };
        Ok(
            match require_field("filter condition", filter.kind.as_ref())? {
                Kind::And(list) => {
                    let operands = self.compile_list(&list.filters, depth + 1, is_strict)?;
                    Condition::And(group_negations(merge_value_lists(operands, true)))
                }
                Kind::Or(list) => {
                    let operands = self.compile_list(&list.filters, depth + 1, is_strict)?;
                    Condition::Or(Alternatives::group_operands(merge_value_lists(
                        operands, false,
                    )))
                }
                Kind::Not(inner) => Condition::Not(Box::new(self.compile_filter(
                    inner,
                    depth + 1,
                    is_strict,
                )?)),
                Kind::MatchAny(any) => self.compile_match_any(parse_key(&any.key)?, any)?,
                Kind::MatchExcept(except) => {
                    self.compile_match_except(parse_key(&except.key)?, except)?
                }
                Kind::Range(range) => {
                    let test = ValueTest::Range(compile_range(range)?);
                    Condition::AnyValue(parse_key(&range.key)?, test)
                }
                Kind::IsEmpty(key) => {
                    let mut path = parse_key(key)?;
                    // In earlier versions, an array of nulls or of empty arrays is empty too.
                    if self.format_version >= CLUSTER_VERSION_3 {
                        path = path.with_conversion(Conversion::Presence);
                    }
                    Condition::Not(Box::new(Condition::AnyValue(
                        path,
                        ValueTest::NotIn(Vec::new()),
                    )))
                }
                Kind::IsNull(key) => Condition::AnyValue(
                    parse_key(key)?.with_conversion(Conversion::Null),
                    ValueTest::NotIn(Vec::new()),
                ),
                Kind::DatetimeRange(range) => Condition::AnyValue(
                    parse_key(&range.key)?
                        .with_conversion(Conversion::for_datetimes(self.format_version)),
                    ValueTest::Range(compile_datetime_range(range)?),
                ),
                Kind::MinShould(condition) if condition.min_count == 0 => {
                    return Err(Error::invalid_argument(
                        "filter min_should has min_count=0; it must be at least 1",
                    ));
                }
                Kind::MinShould(condition) => Condition::MinShould(
                    condition.min_count as usize,
                    self.compile_list(&condition.filters, depth + 1, is_strict)?,
                ),
                Kind::ValuesCount(range) => {
                    Condition::ValuesCount(parse_strict_key(&range.key)?, compile_range(range)?)
                }
                Kind::MatchText(condition) => Condition::AnyText(
                    parse_strict_key(&condition.key)?,
                    TextTest::compile(condition)?,
                ),
                Kind::Nested(nested) => self.compile_nested(nested, depth + 1)?,
                Kind::InIdSlices(_) | Kind::HasId(_) | Kind::HasVector(_)
                    if !key_prefix.is_empty() =>
                {
                    return Err(Error::invalid_argument(
                        "a nested filter can test neither ids nor vectors",
                    ));
                }
                Kind::InIdSlices(slices) => {
                    slices.validate()?;
                    Condition::InIdSlices(slices.clone())
                }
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
            },
        )
    }

    fn compile_list(
        &mut self,
        filters: &[Filter],
        depth: usize,
        is_strict: bool,
    ) -> Result<Vec<Condition>> {
        filters
            .iter()
            .map(|filter| self.compile_filter(filter, depth, is_strict))
            .collect()
    }

    /// The tests that the element must pass are repeated on the whole payload, where indexes serve them.
    fn compile_nested(&mut self, nested: &NestedCondition, depth: usize) -> Result<Condition> {
        let elements = ArrayElements::new(&format!("{}{}", self.key_prefix, nested.key))?;
        let filter = require_field("nested filter", nested.filter.as_deref())?;
        let outer_prefix =
            std::mem::replace(&mut self.key_prefix, format!("{}.", elements.get_key()));
        let mut condition = self.compile_filter(filter, depth, true)?;
        let prefix_bytes = std::mem::replace(&mut self.key_prefix, outer_prefix).len();
        let mut operands = Vec::new();
        // Copies at each level would multiply the memory of deeply nested value lists.
        if self.key_prefix.is_empty() {
            operands = condition.list_required_tests();
        }
        condition.remove_key_prefix(prefix_bytes);
        operands.push(Condition::Nested(elements, Box::new(condition)));
        Ok(Condition::And(operands))
    }

    fn compile_match_any(&self, path: PayloadPath, any: &MatchCondition) -> Result<Condition> {
        let mut values = compile_values(&any.values)?;
        let mut uuids = Vec::new();
        if self.is_uuid_path(&path) {
            values.retain(|value| convert_uuid(value).map(|uuid| uuids.push(uuid)).is_none());
        }
        if uuids.is_empty() {
            return Ok(Condition::AnyValue(path, ValueTest::In(values)));
        }
        let uuid_condition = Condition::AnyValue(
            path.clone().with_conversion(Conversion::Uuid),
            ValueTest::In(sort_distinct_values(uuids)),
        );
        if values.is_empty() {
            return Ok(uuid_condition);
        }
        let other_condition = Condition::AnyValue(path, ValueTest::In(values));
        Ok(Condition::Or(vec![uuid_condition, other_condition]))
    }

    /// As in Qdrant, a list of only UUIDs on a UUID key matches only the other UUIDs.
    fn compile_match_except(
        &self,
        path: PayloadPath,
        except: &MatchCondition,
    ) -> Result<Condition> {
        let values = compile_values(&except.values)?;
        if !values.is_empty()
            && self.is_uuid_path(&path)
            && let Some(uuids) = values.iter().map(convert_uuid).collect()
        {
            return Ok(Condition::AnyValue(
                path.with_conversion(Conversion::Uuid),
                ValueTest::NotIn(sort_distinct_values(uuids)),
            ));
        }
        Ok(Condition::AnyValue(path, ValueTest::NotIn(values)))
    }

    fn is_uuid_path(&self, path: &PayloadPath) -> bool {
        self.uuid_keys.iter().any(|key| {
            PayloadPath::parse_as(key, path.is_strict()).is_ok_and(|declared| declared == *path)
        })
    }

    fn count_condition(&mut self, depth: usize) -> Result<()> {
        self.condition_count += 1;
        if depth > MAX_FILTER_DEPTH {
            return Err(Error::invalid_argument(format!(
                "filter is nested more than {MAX_FILTER_DEPTH} levels deep"
            )));
        }
        if self.condition_count > MAX_FILTER_CONDITION_COUNT + self.exclusion_condition_count {
            return Err(Error::invalid_argument(format!(
                "filter has more than {MAX_FILTER_CONDITION_COUNT} conditions"
            )));
        }
        Ok(())
    }
}

/// Merges the `In` tests of each key into the first: those of a disjunction, or with `is_negated`
/// the negated ones of a conjunction. Without an index, each operand parses the payload again.
fn merge_value_lists(mut operands: Vec<Condition>, is_negated: bool) -> Vec<Condition> {
    let mut values_by_path = HashMap::<_, BTreeSet<_>>::new();
    operands.retain_mut(|operand| {
        let Some((path, values)) = operand.as_value_list(is_negated) else {
            return true;
        };
        let is_first = !values_by_path.contains_key(path);
        values_by_path
            .entry(path.clone())
            .or_default()
            .extend(values.drain(..));
        is_first
    });
    for (path, values) in operands
        .iter_mut()
        .filter_map(|operand| operand.as_value_list(is_negated))
    {
        values.extend(values_by_path.remove(path).unwrap_or_default());
    }
    operands
}

/// The negated operands of a conjunction are the negation of a disjunction.
fn group_negations(operands: Vec<Condition>) -> Vec<Condition> {
    let (mut others, mut negated) = (Vec::new(), Vec::new());
    for operand in operands {
        match operand {
            Condition::Not(inner) => negated.push(*inner),
            _ => others.push(operand),
        }
    }
    let negated = Alternatives::group_operands(negated).into_iter();
    others.extend(negated.map(|inner| Condition::Not(Box::new(inner))));
    others
}

fn compile_datetime_range(range: &DatetimeRangeCondition) -> Result<RangeInclusive<ExactNumber>> {
    let convert_bound = |name: &str, bound: &Option<String>| {
        let convert_text = |text: &String| {
            parse_datetime(text).map(Number::from).ok_or_else(|| {
                Error::invalid_argument(format!(
                    "filter range on key {:?} has {name}=\"{:.100}\"; expected a datetime such as \"2024-06-15T12:00:00Z\"",
                    range.key,
                    text.escape_debug().to_string()
                ))
            })
        };
        bound.as_ref().map(convert_text).transpose()
    };
    compile_range(&RangeCondition {
        key: range.key.clone(),
        gt: convert_bound("gt", &range.gt)?,
        gte: convert_bound("gte", &range.gte)?,
        lt: convert_bound("lt", &range.lt)?,
        lte: convert_bound("lte", &range.lte)?,
    })
}

fn compile_range(range: &RangeCondition) -> Result<RangeInclusive<ExactNumber>> {
    let compile_bound = |name: &str, number: Option<Number>, default: f64| {
        let Some(number) = number else {
            return Ok(ExactNumber::from(default));
        };
        match *require_field(name, number.kind.as_ref())? {
            number::Kind::Float(float) if !float.is_finite() => {
                Err(Error::invalid_argument(format!(
                    "filter range on key {:?} has {name}={float}; bounds must be finite",
                    range.key
                )))
            }
            kind => Ok(kind.into()),
        }
    };
    let gt = compile_bound("gt", range.gt, f64::NEG_INFINITY)?;
    let gte = compile_bound("gte", range.gte, f64::NEG_INFINITY)?;
    let lt = compile_bound("lt", range.lt, f64::INFINITY)?;
    let lte = compile_bound("lte", range.lte, f64::INFINITY)?;
    Ok(gte.max(gt.add_step(1))..=lte.min(lt.add_step(-1)))
}
