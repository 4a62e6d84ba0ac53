//! Qdrant's fusion and formula queries.

use raftvec_api::expression::Kind as ExpressionKind;
use raftvec_api::formula_variable::Kind as VariableKind;
use raftvec_api::limits::MAX_FORMULA_VARIABLE_COUNT;
use raftvec_api::ranking::Kind as RankingKind;
use raftvec_api::{
    Error, Expression, Formula, FormulaVariable, Operator, RankFusion, Ranking, Result,
    ScoreFusion, parse_datetime_seconds,
};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::bounded::Bounded;
use super::filter::{ParseResult, list_fields, parse_condition, parse_string};
use super::{describe_mismatch, parse_json};

/// The keys that only the object of a ranking has.
pub const RANKING_KEYS: [&str; 5] = ["fusion", "rrf", "dbsf", "formula", "defaults"];
const MAX_RANKING_BYTES: usize = 256 << 10;
const DEFAULT_DECAY_SCALE: f64 = 1.0;
const DEFAULT_DECAY_MIDPOINT: f64 = 0.5;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonRanking {
    fusion: Option<FusionName>,
    rrf: Option<RrfParameters>,
    dbsf: Option<DbsfParameters>,
    formula: Option<Value>,
    defaults: Option<Map<String, Value>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum FusionName {
    Rrf,
    Dbsf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RrfParameters {
    k: Option<u32>,
    weights: Option<Vec<f32>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DbsfParameters {
    weights: Option<Vec<f32>>,
}

pub fn parse_ranking(json: &[u8]) -> Result<Ranking> {
    parse_json::<Bounded<serde::de::IgnoredAny, MAX_RANKING_BYTES>>(json)?;
    let JsonRanking {
        fusion,
        rrf,
        dbsf,
        formula,
        defaults,
    } = parse_json(json)?;
    let kind = match (fusion, rrf, dbsf, formula, defaults) {
        (Some(FusionName::Rrf), None, None, None, None) => {
            RankingKind::RankFusion(RankFusion::default())
        }
        (Some(FusionName::Dbsf), None, None, None, None) => {
            RankingKind::ScoreFusion(ScoreFusion::default())
        }
        (None, Some(RrfParameters { k, weights }), None, None, None) => {
            RankingKind::RankFusion(RankFusion {
                k,
                weights: convert_weights(weights)?,
            })
        }
        (None, None, Some(DbsfParameters { weights }), None, None) => {
            RankingKind::ScoreFusion(ScoreFusion {
                weights: convert_weights(weights)?,
            })
        }
        (None, None, None, Some(formula), defaults) => RankingKind::Formula(
            parse_formula(&formula, &defaults.unwrap_or_default())
                .map_err(|message| Error::invalid_argument(message).add_context("formula"))?,
        ),
        _ => {
            return Err(Error::invalid_argument(
                "the object must have one of fusion, rrf, dbsf and formula, and defaults only with formula",
            ));
        }
    };
    Ok(Ranking { kind: Some(kind) })
}

fn convert_weights(weights: Option<Vec<f32>>) -> Result<Vec<f32>> {
    match weights {
        Some(weights) if weights.is_empty() => Err(Error::invalid_argument(
            "weights is empty; it must have one element for each prefetch",
        )),
        weights => Ok(weights.unwrap_or_default()),
    }
}

fn parse_formula(value: &Value, defaults: &Map<String, Value>) -> ParseResult<Formula> {
    let mut parser = FormulaParser {
        defaults,
        variables: Vec::new(),
    };
    Ok(Formula {
        expression: Some(parser.parse_expression(value)?),
        variables: parser.variables,
    })
}

fn create_expression(kind: ExpressionKind, operands: Vec<Expression>) -> Expression {
    Expression {
        kind: Some(kind),
        operands,
    }
}

fn create_constant(value: f64) -> Expression {
    create_expression(ExpressionKind::Constant(value), Vec::new())
}

fn parse_number(value: &Value) -> ParseResult<f64> {
    value
        .as_f64()
        .ok_or_else(|| describe_mismatch(value, "a number"))
}

fn parse_datetime(value: &Value) -> ParseResult<f64> {
    (value.as_str().and_then(parse_datetime_seconds))
        .ok_or_else(|| describe_mismatch(value, "a datetime"))
}

/// Returns `None` for a payload key.
fn parse_score_index(name: &str) -> ParseResult<Option<u32>> {
    if !name.starts_with('$') {
        return Ok(None);
    }
    let index = match name.strip_prefix("$score") {
        Some("") => Some(0),
        suffix => {
            suffix.and_then(|suffix| suffix.strip_prefix('[')?.strip_suffix(']')?.parse().ok())
        }
    };
    index
        .map(Some)
        .ok_or_else(|| describe_mismatch(name, "$score, $score[N] or a payload key"))
}

/// The JSON parser's nesting limit bounds the recursion here.
struct FormulaParser<'a> {
    defaults: &'a Map<String, Value>,
    variables: Vec<FormulaVariable>,
}

impl FormulaParser<'_> {
    fn parse_expression(&mut self, value: &Value) -> ParseResult<Expression> {
        let fields = match value {
            Value::Number(_) => return parse_number(value).map(create_constant),
            Value::String(name) => {
                let kind = parse_score_index(name)?.map_or_else(
                    || VariableKind::NumberKey(name.clone()),
                    VariableKind::PrefetchIndex,
                );
                return self.add_variable(kind);
            }
            _ => list_fields(value)?,
        };
        match fields[..] {
            [("datetime", text)] => parse_datetime(text).map(create_constant),
            [("datetime_key", key)] => self.add_variable(VariableKind::DatetimeKey(
                parse_string(key, "datetime_key")?.to_owned(),
            )),
            [("geo_distance", _)] => Err("geo_distance is not supported".to_owned()),
            [(name, argument)] if let Some(operator) = Operator::from_name(name) => {
                let operands = (self.parse_operands(operator, argument))
                    .map_err(|message| format!("{name}: {message}"))?;
                Ok(create_expression(
                    ExpressionKind::Operator(operator.into()),
                    operands,
                ))
            }
            _ => self.add_variable(VariableKind::Condition(
                parse_condition(value)?.with_strict_keys(),
            )),
        }
    }

    fn parse_operands(
        &mut self,
        operator: Operator,
        argument: &Value,
    ) -> ParseResult<Vec<Expression>> {
        use Operator::*;
        match operator {
            Sum | Mult | Max | Min => {
                let operands = argument
                    .as_array()
                    .ok_or_else(|| describe_mismatch(argument, "a list"))?;
                operands
                    .iter()
                    .map(|operand| self.parse_expression(operand))
                    .collect()
            }
            Neg | Abs | Sqrt | Exp | Log10 | Ln | Acosh => {
                Ok(vec![self.parse_expression(argument)?])
            }
            Pow => self.parse_named_operands(argument, &[("base", None), ("exponent", None)]),
            Div if argument["by_zero_default"].is_null() => {
                self.parse_named_operands(argument, &[("left", None), ("right", None)])
            }
            Div => self.parse_named_operands(
                argument,
                &[("left", None), ("right", None), ("by_zero_default", None)],
            ),
            LinDecay | ExpDecay | GaussDecay => {
                let parameters = [
                    ("x", None),
                    ("target", Some(0.0)),
                    ("scale", Some(DEFAULT_DECAY_SCALE)),
                    ("midpoint", Some(DEFAULT_DECAY_MIDPOINT)),
                ];
                self.parse_named_operands(argument, &parameters)
            }
        }
    }

    /// `parameters` has the name of each operand, and its default if it is optional.
    fn parse_named_operands(
        &mut self,
        argument: &Value,
        parameters: &[(&str, Option<f64>)],
    ) -> ParseResult<Vec<Expression>> {
        let is_unknown = |name| parameters.iter().all(|&(other, _)| other != name);
        if let Some((name, _)) = list_fields(argument)?
            .into_iter()
            .find(|&(name, _)| is_unknown(name))
        {
            return Err(format!("{name:?} is not supported"));
        }
        let operands = parameters
            .iter()
            .map(|&(name, default)| match &argument[name] {
                Value::Null => default
                    .map(create_constant)
                    .ok_or_else(|| format!("{name} is missing")),
                operand => self
                    .parse_expression(operand)
                    .map_err(|message| format!("{name}: {message}")),
            });
        operands.collect()
    }

    fn add_variable(&mut self, kind: VariableKind) -> ParseResult<Expression> {
        let known_index =
            (self.variables.iter()).position(|variable| variable.kind.as_ref() == Some(&kind));
        let index = known_index.unwrap_or(self.variables.len());
        if index == MAX_FORMULA_VARIABLE_COUNT {
            return Err(format!(
                "there are more than {MAX_FORMULA_VARIABLE_COUNT} variables and conditions"
            ));
        }
        if known_index.is_none() {
            let default_value = self
                .find_default(&kind)
                .map_err(|message| format!("defaults: {message}"))?;
            self.variables.push(FormulaVariable {
                kind: Some(kind),
                default_value,
            });
        }
        Ok(create_expression(
            ExpressionKind::VariableIndex(index as u32),
            Vec::new(),
        ))
    }

    fn find_default(&self, kind: &VariableKind) -> ParseResult<Option<f64>> {
        match kind {
            &VariableKind::PrefetchIndex(index) => (self.defaults.get(&format!("$score[{index}]")))
                .or(self.defaults.get("$score").filter(|_| index == 0))
                .map(parse_number),
            VariableKind::NumberKey(key) => self.defaults.get(key).map(parse_number),
            VariableKind::DatetimeKey(key) => self.defaults.get(key).map(parse_datetime),
            VariableKind::Condition(_) => None,
        }
        .transpose()
    }
}
