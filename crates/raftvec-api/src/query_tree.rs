//! A query and its nested prefetches, which are called its *parts*.

use crate::formula_variable::Kind as VariableKind;
use crate::{Filter, Formula, Query, Vector, ranking};

impl Query {
    /// Iterates over this query and all nested prefetches, each before its own prefetches.
    pub fn iter_parts(&self) -> impl Iterator<Item = &Self> {
        let (mut root, mut stack) = (Some(self), Vec::new());
        std::iter::from_fn(move || {
            let part = root.take().or_else(|| stack.pop())?;
            stack.extend(part.prefetch.iter().rev());
            Some(part)
        })
    }

    /// Calls `visit` with each part, in the order of [`Self::iter_parts`], until it fails.
    pub fn visit_parts_mut<E>(
        &mut self,
        visit: &mut impl FnMut(&mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        visit(self)?;
        (self.prefetch.iter_mut()).try_for_each(|part| part.visit_parts_mut(visit))
    }

    /// Returns the first dense vector of any part. All others are of the same generation.
    pub fn find_dense_vector(&self) -> Option<&Vector> {
        self.iter_parts().find_map(|part| part.vector.as_ref())
    }

    /// Returns this part's formula.
    pub fn get_formula(&self) -> Option<&Formula> {
        match self.ranking.as_ref()?.kind.as_ref()? {
            ranking::Kind::Formula(formula) => Some(formula),
            _ => None,
        }
    }

    /// Iterates over the filters of all parts, and the conditions of their formulas.
    pub fn iter_filters(&self) -> impl Iterator<Item = &Filter> {
        self.iter_parts().flat_map(|part| {
            let variables = (part.get_formula().into_iter()).flat_map(|formula| &formula.variables);
            let conditions = variables.filter_map(|variable| match &variable.kind {
                Some(VariableKind::Condition(condition)) => Some(condition),
                _ => None,
            });
            part.filter.iter().chain(conditions)
        })
    }
}
