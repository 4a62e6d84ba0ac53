//! The positional formats of releases 0.1.0 to 0.3.0, in postcard encoding. They never change.
//!
//! The structures here contain no type from elsewhere in the workspace, and convert only to and from
//! [`messages`](super::messages). The encoders write what release 0.3.0 reads during a rolling upgrade.

// A field that the messages gain keeps its default, without a change here.
#![allow(clippy::needless_update)]

mod placements;
mod records;
mod root;
mod state;
mod tables;

use serde::{Deserialize, Serialize};

pub(super) use self::root::{decode_root, encode_root};
pub(super) use self::state::{decode_states, encode_state};
use super::messages;
use crate::rows::ParseResult;

#[derive(Serialize, Deserialize)]
struct File {
    hash: u128,
    length: u64,
}

impl From<File> for messages::File {
    fn from(File { hash, length }: File) -> Self {
        raftvec_snapshot::FileRef { hash, length }.into()
    }
}

impl From<messages::File> for File {
    fn from(file: messages::File) -> Self {
        let raftvec_snapshot::FileRef { hash, length } = file.into();
        Self { hash, length }
    }
}

/// Decodes a value from the start of `bytes`, and advances `bytes` past it.
fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> ParseResult<T> {
    let (value, rest) = postcard::take_from_bytes(bytes)
        .map_err(|error| format!("the shard state is malformed: {error}"))?;
    *bytes = rest;
    Ok(value)
}

fn convert_all<A: Into<B>, B>(values: Vec<A>) -> Vec<B> {
    values.into_iter().map(Into::into).collect()
}
