//! The checks on a formula, after which its evaluation indexes no list out of bounds.

use super::field_checks::{check_enum, check_range, require_field};
use crate::expression::Kind as ExpressionKind;
use crate::formula_variable::Kind as VariableKind;
use crate::limits::{MAX_FORMULA_DEPTH, MAX_FORMULA_EXPRESSION_COUNT, MAX_FORMULA_VARIABLE_COUNT};
use crate::{Error, Expression, Formula, FormulaVariable, Operator, PayloadPath, Result};

impl Formula {
    pub(super) fn validate(&self, prefetch_count: usize) -> Result<()> {
        let variable_count = self.variables.len();
        check_range(
            "number of variables",
            variable_count,
            0..=MAX_FORMULA_VARIABLE_COUNT,
        )?;
        (self.variables.iter()).try_for_each(|variable| variable.validate(prefetch_count))?;
        require_field("expression", self.expression.as_ref())?.validate(variable_count, 1, &mut 0)
    }
}

impl FormulaVariable {
    fn validate(&self, prefetch_count: usize) -> Result<()> {
        (self.default_value.iter()).try_for_each(|&value| check_finite("default", value))?;
        match require_field("variable", self.kind.as_ref())? {
            &VariableKind::PrefetchIndex(index) => check_range(
                "the index of $score",
                index as usize,
                0..=prefetch_count - 1,
            ),
            VariableKind::NumberKey(key) | VariableKind::DatetimeKey(key) => {
                PayloadPath::parse_as(key, true).map(drop)
            }
            VariableKind::Condition(condition) => super::check_filter(Some(condition)),
        }
    }
}

impl Expression {
    fn validate(
        &self,
        variable_count: usize,
        depth: usize,
        expression_count: &mut usize,
    ) -> Result<()> {
        *expression_count += 1;
        check_range(
            "number of expressions",
            *expression_count,
            1..=MAX_FORMULA_EXPRESSION_COUNT,
        )?;
        check_range("nesting depth", depth, 1..=MAX_FORMULA_DEPTH)?;
        let operand_count = self.operands.len();
        match *require_field("expression", self.kind.as_ref())? {
            ExpressionKind::Operator(operator) => {
                check_enum::<Operator>("operator", operator)?;
                let operator = Operator::try_from(operator).unwrap_or_default();
                check_operands(operator, &self.operands)
                    .map_err(|error| error.add_context(operator.to_name()))?;
                (self.operands.iter()).try_for_each(|operand| {
                    operand.validate(variable_count, depth + 1, expression_count)
                })
            }
            _ if operand_count > 0 => Err(Error::invalid_argument(format!(
                "a constant or variable has {operand_count} operands"
            ))),
            ExpressionKind::Constant(value) => check_finite("constant", value),
            ExpressionKind::VariableIndex(index) if (index as usize) < variable_count => Ok(()),
            ExpressionKind::VariableIndex(index) => Err(Error::invalid_argument(format!(
                "variable_index is {index}, but there are {variable_count} variables"
            ))),
        }
    }
}

fn check_operands(operator: Operator, operands: &[Expression]) -> Result<()> {
    use Operator::*;
    let expected_counts = match operator {
        Sum | Mult => 0..=MAX_FORMULA_EXPRESSION_COUNT,
        Max | Min => 1..=MAX_FORMULA_EXPRESSION_COUNT,
        Neg | Abs | Sqrt | Exp | Log10 | Ln | Acosh => 1..=1,
        Div => 2..=3,
        Pow => 2..=2,
        LinDecay | ExpDecay | GaussDecay => 4..=4,
    };
    check_range("number of operands", operands.len(), expected_counts)?;
    if !matches!(operator, LinDecay | ExpDecay | GaussDecay) {
        return Ok(());
    }
    let (Some(ExpressionKind::Constant(scale)), Some(ExpressionKind::Constant(midpoint))) =
        (operands[2].kind, operands[3].kind)
    else {
        return Err(Error::invalid_argument(
            "scale and midpoint must be constants",
        ));
    };
    check_range("midpoint", midpoint, 0.0..=1.0)?;
    let message = if scale <= 0.0 {
        format!("scale is {scale}; it must be positive")
    } else if operator != LinDecay && [0.0, 1.0].contains(&midpoint) {
        format!("midpoint is {midpoint}; it must be above 0 and below 1")
    } else {
        return Ok(());
    };
    Err(Error::invalid_argument(message))
}

fn check_finite(field: &str, value: f64) -> Result<()> {
    match value.is_finite() {
        true => Ok(()),
        false => Err(Error::invalid_argument(format!(
            "{field} is {value}; it must be finite"
        ))),
    }
}
