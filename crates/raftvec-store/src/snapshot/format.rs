//! Chooses between the tagged format of [`messages`] and the positional ones of [`legacy`].

use prost::Message;
use raftvec_api::{CLUSTER_VERSION_4, MAX_CLUSTER_VERSION, decode_stored_message};

use super::{legacy, messages};
use crate::rows::{ParseResult, ensure};

/// The first byte of a tagged file. The positional formats start with 3 to 6.
const TAGGED_FORMAT_VERSION: u8 = 7;

/// `cluster_version` is that of the shard.
pub(super) fn encode_root(root: &messages::Root, cluster_version: u32) -> Vec<u8> {
    let encode_legacy = || {
        let bytes = legacy::encode_root(root.clone())?;
        (legacy::decode_root(&bytes).as_ref() == Ok(root)).then_some(bytes)
    };
    encode_for_version(root, cluster_version, encode_legacy)
}

pub(super) fn decode_root(bytes: &[u8]) -> ParseResult<messages::Root> {
    match bytes {
        [TAGGED_FORMAT_VERSION, body @ ..] => decode_stored_message(body),
        _ => legacy::decode_root(bytes),
    }
}

/// Before cluster version 4, `state` must not be a delta.
pub(super) fn encode_state(state: &messages::State) -> Vec<u8> {
    let encode_legacy = || {
        let bytes = legacy::encode_state(state.clone())?;
        (legacy::decode_states(&[&bytes]).ok()?.first() == Some(state)).then_some(bytes)
    };
    encode_for_version(state, state.format_version, encode_legacy)
}

/// Decodes a state file and its deltas. An error has the index of its file.
pub(super) fn decode_states(files: &[&[u8]]) -> Result<Vec<messages::State>, (usize, String)> {
    let is_legacy = |bytes: &&&[u8]| bytes.first() != Some(&TAGGED_FORMAT_VERSION);
    let legacy_count = files.iter().take_while(is_legacy).count();
    let mut states = legacy::decode_states(&files[..legacy_count])?;
    for (index, bytes) in files.iter().enumerate().skip(legacy_count) {
        let state = match bytes {
            [TAGGED_FORMAT_VERSION, body @ ..] => decode_stored_message(body),
            _ => Err("a positional delta follows a tagged state file".to_owned()),
        };
        states.push(state.map_err(|reason| (index, reason))?);
    }
    for (index, state) in states.iter().enumerate() {
        check_cluster_version(state.format_version).map_err(|reason| (index, reason))?;
    }
    Ok(states)
}

/// Before cluster version 4, a replica may run release 0.3.0, which reads only positional formats.
/// `encode_legacy` returns `None` if they would lose content. Such content comes from the
/// collection's spec, which the catalog accepts only once no such replica is left.
fn encode_for_version(
    message: &impl Message,
    cluster_version: u32,
    encode_legacy: impl FnOnce() -> Option<Vec<u8>>,
) -> Vec<u8> {
    if cluster_version < CLUSTER_VERSION_4
        && let Some(bytes) = encode_legacy()
    {
        return bytes;
    }
    let mut bytes = vec![TAGGED_FORMAT_VERSION];
    // A vector grows, so this cannot fail.
    _ = message.encode(&mut bytes);
    bytes
}

fn check_cluster_version(version: u32) -> ParseResult<()> {
    ensure!(
        version <= MAX_CLUSTER_VERSION,
        "the shard state has cluster version {version}; this build supports at most {MAX_CLUSTER_VERSION}"
    );
    Ok(())
}
