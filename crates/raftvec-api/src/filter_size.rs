//! What the memory for a request's filter depends on.

use crate::Filter;
use crate::filter::Kind;

impl Filter {
    /// Returns the filters that the outermost operator takes.
    pub(crate) fn get_operands(&self) -> &[Self] {
        match &self.kind {
            Some(Kind::And(list) | Kind::Or(list)) => &list.filters,
            Some(Kind::MinShould(condition)) => &condition.filters,
            Some(Kind::Not(operand)) => std::slice::from_ref(operand),
            Some(Kind::Nested(nested)) => {
                nested.filter.as_deref().map_or(&[], std::slice::from_ref)
            }
            _ => &[],
        }
    }

    /// Counts the filter's conditions and operators.
    pub fn count_conditions(&self) -> usize {
        1 + self
            .get_operands()
            .iter()
            .map(Self::count_conditions)
            .sum::<usize>()
    }

    /// Counts the values and ids in all of the filter's lists.
    pub fn count_values(&self) -> usize {
        match &self.kind {
            Some(Kind::MatchAny(condition) | Kind::MatchExcept(condition)) => {
                condition.values.len()
            }
            Some(Kind::HasId(list)) => list.ids.len(),
            _ => self.get_operands().iter().map(Self::count_values).sum(),
        }
    }
}
