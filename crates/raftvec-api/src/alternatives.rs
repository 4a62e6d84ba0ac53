//! Evaluates a long disjunction, such as a list of (document, revision) pairs, by a lookup.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::{Condition, FilterSubject, PayloadPath, PayloadValue, ValueTest};

/// Fewer operands are faster on payload indexes, which then decide without parsing a payload.
const MIN_OPERAND_COUNT: usize = 16;

type Value = PayloadValue<String>;

/// A disjunction whose operands all require one of a few values at the same key. Only the operands
/// that an item's values select are evaluated.
#[derive(Clone, Debug)]
pub struct Alternatives {
    path: PayloadPath,
    /// Ascending.
    values: Vec<Value>,
    /// For each of `values`.
    operand_indexes: Vec<Vec<usize>>,
    operands: Vec<Condition>,
}

impl Alternatives {
    /// Returns an equivalent list of operands for a disjunction. The key with the most distinct
    /// values replaces its operands with one.
    pub(crate) fn group_operands(operands: Vec<Condition>) -> Vec<Condition> {
        let Some(path) = select_path(&operands) else {
            return operands;
        };
        let (mut grouped, mut others) = (Vec::new(), Vec::new());
        let mut indexes_by_value = BTreeMap::<_, Vec<_>>::new();
        for operand in operands {
            let requirements = list_requirements(&operand);
            let Some((_, values)) = requirements.iter().find(|(other, _)| **other == path) else {
                others.push(operand);
                continue;
            };
            for value in *values {
                indexes_by_value
                    .entry(value.clone())
                    .or_default()
                    .push(grouped.len());
            }
            grouped.push(operand);
        }
        let (values, operand_indexes) = indexes_by_value.into_iter().unzip();
        others.push(Condition::Alternatives(Self {
            path,
            values,
            operand_indexes,
            operands: grouped,
        }));
        others
    }

    /// Returns a key, and a test that some value of it passes in every match.
    pub fn to_required_test(&self) -> (&PayloadPath, ValueTest) {
        (&self.path, ValueTest::In(self.values.clone()))
    }

    pub(crate) fn remove_key_prefix(&mut self, prefix_bytes: usize) {
        self.path.remove_prefix(prefix_bytes);
        for operand in &mut self.operands {
            operand.remove_key_prefix(prefix_bytes);
        }
    }

    pub(crate) fn matches(&self, subject: &impl FilterSubject) -> bool {
        let mut value_indexes = BTreeSet::new();
        self.path.visit_values(subject.get_payload(), |value| {
            let search = self
                .values
                .binary_search_by(|other| other.as_borrowed().cmp(&value));
            value_indexes.extend(search.ok());
        });
        let operand_indexes = value_indexes
            .iter()
            .flat_map(|&index| &self.operand_indexes[index]);
        let mut operand_indexes = BTreeSet::from_iter(operand_indexes).into_iter();
        operand_indexes.any(|&index| self.operands[index].matches(subject))
    }
}

fn select_path(operands: &[Condition]) -> Option<PayloadPath> {
    if operands.len() < MIN_OPERAND_COUNT {
        return None;
    }
    let mut usage_by_path = HashMap::<_, (usize, BTreeSet<_>)>::new();
    for (path, values) in operands.iter().flat_map(list_requirements) {
        let (operand_count, distinct_values) = usage_by_path.entry(path).or_default();
        *operand_count += 1;
        distinct_values.extend(values);
    }
    let usages = usage_by_path.into_iter();
    usages
        .filter(|(_, (operand_count, _))| *operand_count >= MIN_OPERAND_COUNT)
        .max_by_key(|(path, (_, values))| (values.len(), path.to_key()))
        .map(|(path, _)| path.clone())
}

/// Lists the keys at which every match of `condition` has one of some values.
fn list_requirements(condition: &Condition) -> Vec<(&PayloadPath, &[Value])> {
    match condition {
        Condition::And(operands) => operands.iter().flat_map(list_requirements).collect(),
        Condition::Or(operands) if operands.len() == 1 => list_requirements(&operands[0]),
        Condition::AnyValue(path, ValueTest::In(values)) => vec![(path, values)],
        _ => Vec::new(),
    }
}
