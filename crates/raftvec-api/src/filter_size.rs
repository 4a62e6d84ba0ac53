//! What the memory for a request's filter depends on.

use crate::Filter;
use crate::filter::Kind;

impl Filter {
    /// Counts the filter's conditions and operators.
    pub fn count_conditions(&self) -> usize {
        1 + match &self.kind {
            Some(Kind::And(list) | Kind::Or(list)) => {
                list.filters.iter().map(Self::count_conditions).sum()
            }
            Some(Kind::Not(operand)) => operand.count_conditions(),
            _ => 0,
        }
    }

    /// Counts the values and ids in all of the filter's lists.
    pub fn count_values(&self) -> usize {
        match &self.kind {
            Some(Kind::And(list) | Kind::Or(list)) => {
                list.filters.iter().map(Self::count_values).sum()
            }
            Some(Kind::Not(operand)) => operand.count_values(),
            Some(Kind::MatchAny(condition) | Kind::MatchExcept(condition)) => {
                condition.values.len()
            }
            Some(Kind::HasId(list)) => list.ids.len(),
            _ => 0,
        }
    }
}
