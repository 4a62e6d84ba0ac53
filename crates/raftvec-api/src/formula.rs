//! Evaluates a validated [`Formula`]. A shard reads the item's values, and the sender of the query
//! adds the scores, which depend on the other shards.

use crate::datetime::{normalize_datetime, parse_datetime};
use crate::expression::Kind as ExpressionKind;
use crate::formula_variable::Kind as VariableKind;
use crate::{
    Error, Expression, Formula, Hit, Operator, PayloadPath, PayloadValue, Result, require_field,
};

/// The element of [`Hit::variables`] for a key without a value.
const ABSENT_VALUE: f64 = f64::NAN;
/// The element for a key with several values, or one of another type. It fails the query only if the
/// formula uses it.
const INVALID_VALUE: f64 = f64::INFINITY;

/// Returns the seconds since the Unix epoch of a datetime in a format that filters accept.
pub fn parse_datetime_seconds(text: &str) -> Option<f64> {
    parse_datetime(&normalize_datetime(text)).map(|time_us| time_us as f64 / 1e6)
}

/// Returns the element of [`Hit::variables`] for the number or datetime at `path` of `payload`.
pub fn extract_formula_value(path: &PayloadPath, is_datetime: bool, payload: &[u8]) -> f64 {
    let mut result = ABSENT_VALUE;
    path.visit_values(payload, |value| {
        let number = match value {
            PayloadValue::Number(number) if !is_datetime => Some(number.to_float()),
            PayloadValue::Text(text) if is_datetime => parse_datetime_seconds(text),
            _ => None,
        };
        result = number.filter(|_| result.is_nan()).unwrap_or(INVALID_VALUE);
    });
    result
}

impl Operator {
    /// Returns the operator's name in messages and in JSON.
    pub fn to_name(self) -> String {
        self.as_str_name()["OPERATOR_".len()..].to_ascii_lowercase()
    }

    /// The inverse of [`Self::to_name`].
    pub fn from_name(name: &str) -> Option<Self> {
        Self::from_str_name(&format!("OPERATOR_{}", name.to_ascii_uppercase()))
            .filter(|operator| operator.to_name() == name)
    }
}

impl Formula {
    /// `scores` has the hit's score in each prefetch.
    pub(crate) fn compute_score(&self, hit: &Hit, scores: &[Option<f64>]) -> Result<f32> {
        let get_variable = |index| self.get_variable(index, hit, scores);
        let evaluate_root = || {
            let value =
                require_field("expression", self.expression.as_ref())?.evaluate(&get_variable)?;
            Some(value as f32)
                .filter(|score| score.is_finite())
                .ok_or_else(|| {
                    Error::invalid_argument(format!("the result {value:e} exceeds a float32"))
                })
        };
        evaluate_root().map_err(|error| {
            let id = hit.item.as_ref().and_then(|item| item.id.clone());
            error.add_context(format_args!("formula: id {}", id.unwrap_or_default()))
        })
    }

    fn get_variable(&self, index: usize, hit: &Hit, scores: &[Option<f64>]) -> Result<f64> {
        let variable = &self.variables[index];
        let value = hit.variables.get(index).copied().unwrap_or(ABSENT_VALUE);
        let (key, expected) = match require_field("variable", variable.kind.as_ref())? {
            &VariableKind::PrefetchIndex(prefetch_index) => {
                return Ok(scores[prefetch_index as usize]
                    .or(variable.default_value)
                    .unwrap_or(0.0));
            }
            VariableKind::Condition(_) => return Ok(value),
            VariableKind::NumberKey(key) => (key, "number"),
            VariableKind::DatetimeKey(key) => (key, "datetime"),
        };
        let message = match variable.default_value {
            _ if value.is_finite() => return Ok(value),
            _ if value == INVALID_VALUE => {
                format!("the value at key {key:?} is not one {expected}")
            }
            Some(default_value) => return Ok(default_value),
            None => format!("key {key:?} has neither a value nor a default"),
        };
        Err(Error::invalid_argument(message))
    }
}

impl Expression {
    fn evaluate(&self, get_variable: &impl Fn(usize) -> Result<f64>) -> Result<f64> {
        let operator = match *require_field("expression", self.kind.as_ref())? {
            ExpressionKind::Constant(value) => return Ok(value),
            ExpressionKind::VariableIndex(index) => return get_variable(index as usize),
            ExpressionKind::Operator(operator) => Operator::try_from(operator).unwrap_or_default(),
        };
        let mut values = Vec::with_capacity(self.operands.len());
        for operand in &self.operands {
            let value = operand.evaluate(get_variable)?;
            let is_factor =
                operator == Operator::Mult || operator == Operator::Div && values.is_empty();
            if is_factor && value == 0.0 {
                return Ok(0.0);
            }
            values.push(value);
        }
        Some(apply_operator(operator, &values))
            .filter(|result| result.is_finite())
            .ok_or_else(|| {
                Error::invalid_argument(format!(
                    "{} of {values:?} is not finite",
                    operator.to_name()
                ))
            })
    }
}

fn apply_operator(operator: Operator, values: &[f64]) -> f64 {
    let measure_distance = || (values[0] - values[1]).abs() / values[2];
    match operator {
        Operator::Sum => values.iter().sum(),
        Operator::Mult => values.iter().product(),
        Operator::Max => values.iter().copied().fold(f64::NEG_INFINITY, f64::max),
        Operator::Min => values.iter().copied().fold(f64::INFINITY, f64::min),
        Operator::Neg => -values[0],
        Operator::Abs => values[0].abs(),
        Operator::Div => match *values {
            [_, 0.0, default_value] => default_value,
            _ => values[0] / values[1],
        },
        Operator::Sqrt => values[0].sqrt(),
        Operator::Pow => values[0].powf(values[1]),
        Operator::Exp => values[0].exp(),
        Operator::Log10 => values[0].log10(),
        Operator::Ln => values[0].ln(),
        Operator::Acosh => values[0].acosh(),
        Operator::LinDecay => (1.0 - (1.0 - values[3]) * measure_distance()).max(0.0),
        Operator::ExpDecay => values[3].powf(measure_distance()),
        Operator::GaussDecay => values[3].powf(measure_distance().powi(2)),
    }
}
