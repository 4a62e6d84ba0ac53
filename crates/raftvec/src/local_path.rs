//! The value parser of every argument that is a path.

use std::any::TypeId;
use std::path::PathBuf;

use clap::Command;
use clap::builder::{PathBufValueParser, TypedValueParser};

/// Makes each `PathBuf` argument of `command` and its subcommands refuse a URL, which the file
/// system would take for a relative path.
pub fn refuse_urls(command: Command) -> Command {
    command.mut_subcommands(refuse_urls).mut_args(|argument| {
        if argument.get_value_parser().type_id() != TypeId::of::<PathBuf>() {
            return argument;
        }
        argument.value_parser(PathBufValueParser::new().try_map(check_local_path))
    })
}

pub fn check_local_path(path: PathBuf) -> Result<PathBuf, String> {
    match find_url_scheme(path.to_string_lossy().trim_start()) {
        Some(scheme) => Err(format!(
            "{scheme}:// URLs are not supported; expected a path on this machine (start it with ./ if it is one)"
        )),
        None => Ok(path),
    }
}

/// One slash suffices, because path libraries normalize `s3://bucket` to `s3:/bucket`.
fn find_url_scheme(text: &str) -> Option<&str> {
    let (scheme, _) = text.split_once(":/")?;
    let is_valid = |character: char| character.is_ascii_alphanumeric() || "+-.".contains(character);
    (scheme.starts_with(|first: char| first.is_ascii_alphabetic()) && scheme.chars().all(is_valid))
        .then_some(scheme)
}
