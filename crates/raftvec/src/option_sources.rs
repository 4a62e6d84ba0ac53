//! Takes the options of `serve` from flags, the environment and a file, in that order of priority.
//! `proxy` has flags and variables.
//!
//! The variables and the file's keys are derived from the flags, and the file's values become the
//! flags' defaults. Each option is therefore defined and validated once.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::{Arg, ArgAction, Command, Parser};
use toml::{Table, Value};

use crate::local_path::refuse_urls;

const SERVE_COMMAND: &str = "serve";
const CONFIG_OPTION: &str = "config";

/// Parses the command line. Exits after a usage error or `--help`.
pub fn parse_command<T: Parser>() -> Result<T> {
    let mut command = refuse_urls(T::command())
        .mut_subcommand(SERVE_COMMAND, |serve| serve.mut_args(add_variable))
        .mut_subcommand("proxy", |proxy| proxy.mut_args(add_variable));
    if let Some(path) = find_config_path(command.clone())
        && let Some(serve) = command.find_subcommand_mut(SERVE_COMMAND)
    {
        *serve = apply_config_file(serve.clone(), &path)
            .with_context(|| format!("--config {path:?}"))?;
    }
    Ok(T::from_arg_matches(&command.get_matches())?)
}

// clap takes static strings. The few that are leaked in this file are created once.
fn add_variable(option: Arg) -> Arg {
    if option.get_env().is_some() {
        return option;
    }
    let name = format!("RAFTVEC_{}", option.get_id()).to_uppercase();
    option.env(&*name.leak())
}

fn find_config_path(command: Command) -> Option<PathBuf> {
    let matches = command.ignore_errors(true).try_get_matches().ok()?;
    let serve = matches.subcommand_matches(SERVE_COMMAND)?;
    serve.get_one(CONFIG_OPTION).cloned()
}

fn apply_config_file(mut serve: Command, path: &Path) -> Result<Command> {
    for (key, value) in std::fs::read_to_string(path)?.parse::<Table>()? {
        let option = serve
            .get_arguments()
            .find(|option| key != CONFIG_OPTION && option.get_long() == Some(&key))
            .with_context(|| {
                format!("unknown key {key:?}; the keys are the flags of `raftvec serve --help`")
            })?;
        let defaults = convert_value(option, &value).with_context(|| format!("{key} = {value}"))?;
        let id = option.get_id().clone();
        serve = serve.mut_arg(id, |option| option.required(false).default_values(defaults));
    }
    Ok(serve)
}

/// Returns `value` as the arguments of `option`.
fn convert_value(option: &Arg, value: &Value) -> Result<Vec<&'static str>> {
    let elements = match (value, option.get_action()) {
        (Value::Array(elements), ArgAction::Append) => elements,
        _ => std::slice::from_ref(value),
    };
    let convert_element = |element: &Value| {
        let text: &str = match element {
            Value::String(text) => text.clone().leak(),
            Value::Integer(number) => number.to_string().leak(),
            Value::Boolean(flag) => flag.to_string().leak(),
            _ => bail!("expected a string or an integer, or a boolean for a switch"),
        };
        check_argument(option, text).map(|()| text)
    };
    elements.iter().map(convert_element).collect()
}

/// clap would report an invalid default as a mistake in the flags, without naming the file.
fn check_argument(option: &Arg, text: &str) -> Result<()> {
    if !option.get_action().takes_values() {
        return Ok(text.parse::<bool>().map(drop)?);
    }
    let flag = format!("--{}={text}", option.get_long().unwrap_or_default());
    let parser = Command::new(SERVE_COMMAND)
        .disable_help_flag(true)
        .arg(option);
    match parser.try_get_matches_from([SERVE_COMMAND, &flag]) {
        Ok(_) => Ok(()),
        Err(error) => bail!(
            "{}",
            error.to_string().trim_start_matches("error: ").trim_end()
        ),
    }
}
