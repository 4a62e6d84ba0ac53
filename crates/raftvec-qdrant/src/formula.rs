//! Formulas. The decoder's nesting limit bounds the recursion here.

use qdrant_client::qdrant::expression::Variant;
use qdrant_client::qdrant::{
    DecayParamsExpression, DivExpression, Expression, Formula, PowExpression,
};
use raftvec_api::Result;
use serde_json::Value;

use crate::filter::convert_condition;
use crate::value::{
    convert_float, convert_list, convert_map, convert_optional, create_unsupported_error, object,
    require_field,
};

pub fn convert_formula(formula: Formula) -> Result<Value> {
    let Formula {
        expression,
        defaults,
    } = formula;
    Ok(object! {
        "formula": convert_expression(require_field("formula", expression)?)?,
        "defaults": convert_map(defaults)?,
    })
}

fn convert_expression(expression: Expression) -> Result<Value> {
    use Variant::*;
    let convert_operands = |name, operands| convert_list(name, operands, convert_expression);
    Ok(match require_field("the expression", expression.variant)? {
        Constant(number) => convert_float("constant", Some(number))?,
        Variable(name) => name.into(),
        Condition(condition) => convert_condition(condition)?,
        GeoDistance(_) => return Err(create_unsupported_error("geo_distance")),
        Datetime(text) => object! {"datetime": text},
        DatetimeKey(key) => object! {"datetime_key": key},
        Mult(list) => object! {"mult": convert_operands("mult", list.mult)?},
        Sum(list) => object! {"sum": convert_operands("sum", list.sum)?},
        Max(list) => object! {"max": convert_operands("max", list.max)?},
        Min(list) => object! {"min": convert_operands("min", list.min)?},
        Neg(operand) => object! {"neg": convert_expression(*operand)?},
        Abs(operand) => object! {"abs": convert_expression(*operand)?},
        Sqrt(operand) => object! {"sqrt": convert_expression(*operand)?},
        Exp(operand) => object! {"exp": convert_expression(*operand)?},
        Log10(operand) => object! {"log10": convert_expression(*operand)?},
        Ln(operand) => object! {"ln": convert_expression(*operand)?},
        Acosh(operand) => object! {"acosh": convert_expression(*operand)?},
        Div(operands) => object! {"div": convert_division(*operands)?},
        Pow(operands) => object! {"pow": convert_power(*operands)?},
        ExpDecay(operands) => object! {"exp_decay": convert_decay(*operands)?},
        GaussDecay(operands) => object! {"gauss_decay": convert_decay(*operands)?},
        LinDecay(operands) => object! {"lin_decay": convert_decay(*operands)?},
    })
}

fn convert_operand(operand: Option<Box<Expression>>) -> Result<Value> {
    convert_optional(operand, |operand| convert_expression(*operand))
}

fn convert_division(operands: DivExpression) -> Result<Value> {
    let DivExpression {
        left,
        right,
        by_zero_default,
    } = operands;
    Ok(object! {
        "left": convert_operand(left)?,
        "right": convert_operand(right)?,
        "by_zero_default": convert_float("by_zero_default", by_zero_default)?,
    })
}

fn convert_power(PowExpression { base, exponent }: PowExpression) -> Result<Value> {
    Ok(object! {"base": convert_operand(base)?, "exponent": convert_operand(exponent)?})
}

fn convert_decay(operands: DecayParamsExpression) -> Result<Value> {
    let DecayParamsExpression {
        x,
        target,
        scale,
        midpoint,
    } = operands;
    Ok(object! {
        "x": convert_operand(x)?,
        "target": convert_operand(target)?,
        "scale": convert_float("scale", scale)?,
        "midpoint": convert_float("midpoint", midpoint)?,
    })
}
