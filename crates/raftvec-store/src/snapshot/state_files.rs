//! Stores a [`StoredState`] as a base file and a chain of deltas, one for each later snapshot.

use std::path::PathBuf;

use raftvec_api::CLUSTER_VERSION_4;
use raftvec_snapshot::{Error, FileHandle, FileRef, Repository, Result};

use super::format::{decode_states, encode_state};
use super::purged_files::PurgedFiles;
use super::stored_state::StoredState;

/// With the limit on their bytes, this bounds what deltas add to a restore.
const MAX_DELTA_COUNT: usize = 32;

/// A state, and the files that hold it. They are not pinned, so that a snapshot that fails on a
/// full disk releases its space.
pub(crate) struct SavedState {
    pub(super) state: StoredState,
    /// The base, and then the deltas.
    pub(super) files: Vec<FileRef>,
    pub(super) purged_files: PurgedFiles,
}

/// Applies the deltas to the base. `contents` have passed their checksums.
pub(super) fn decode_chain(
    contents: &[&[u8]],
    get_path: impl Fn(usize) -> PathBuf,
) -> Result<StoredState> {
    let create_error = |(index, reason)| Error::UnsupportedContent {
        path: get_path(index),
        reason,
    };
    let deltas = decode_states(contents).map_err(create_error)?;
    let mut state = StoredState::default();
    for (index, delta) in deltas.into_iter().enumerate() {
        state = (state.apply_delta(delta)).map_err(|reason| create_error((index, reason)))?;
    }
    Ok(state)
}

impl SavedState {
    /// Writes a delta from `previous` if possible, and otherwise a base. Returns a handle for each
    /// file of the result.
    pub(super) fn save(
        repository: &Repository,
        state: StoredState,
        previous: Option<&Self>,
    ) -> Result<(Self, Vec<FileHandle>)> {
        let encode_base = || encode_state(&state.compute_delta(&StoredState::default()));
        let (mut handles, bytes) = previous
            .and_then(|previous| previous.prepare_delta(repository, &state))
            .unwrap_or_else(|| (Vec::new(), encode_base()));
        handles.push(repository.write_file(&[&bytes])?);
        let saved = Self {
            state,
            files: handles.iter().map(FileHandle::file_ref).collect(),
            purged_files: PurgedFiles::default(),
        };
        Ok((saved, handles))
    }

    pub(super) fn load(repository: &Repository, files: Vec<FileRef>) -> Result<Self> {
        let loaded_files = repository.load_files(&files).into_iter();
        let loaded_files = loaded_files.collect::<Result<Vec<_>>>()?;
        let contents = Vec::from_iter(loaded_files.iter().map(|file| &file.bytes[..]));
        let state = decode_chain(&contents, |index| repository.get_file_path(&files[index]))?;
        Ok(Self {
            state,
            files,
            purged_files: PurgedFiles::default(),
        })
    }

    /// Pins the files and encodes the delta to `state`. Returns `None` if a file is missing, if the
    /// deltas would be too many or larger than the base, or before cluster version 4.
    fn prepare_delta(
        &self,
        repository: &Repository,
        state: &StoredState,
    ) -> Option<(Vec<FileHandle>, Vec<u8>)> {
        let (base_file, delta_files) = self.files.split_first()?;
        if delta_files.len() >= MAX_DELTA_COUNT || state.format_version < CLUSTER_VERSION_4 {
            return None;
        }
        let handles = (self.files.iter())
            .map(|file| repository.pin_existing_file(file))
            .collect::<Option<_>>()?;
        let bytes = encode_state(&state.compute_delta(&self.state));
        let earlier_bytes: u64 = delta_files.iter().map(|file| file.length).sum();
        (earlier_bytes + bytes.len() as u64 <= base_file.length).then_some((handles, bytes))
    }
}
