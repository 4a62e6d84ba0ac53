//! The serialized structures that tie a snapshot's files together.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdSet;
use raftvec_api::{CLUSTER_VERSION_1, MAX_CLUSTER_VERSION};
use raftvec_snapshot::{FileRef, Manifest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::stored_rows::StoredRows;
use crate::deduplication::ClientRecords;
use crate::generation::GenerationMetadata;
use crate::overrides::OverrideRecord;
use crate::placement::Placements;
use crate::purge::PurgeState;
use crate::rows::{Liveness, MetadataChecksum, ParseResult, ensure};
use crate::tenant::{TenantExtensions, TenantTable};
use crate::view::IndexedKeys;

/// The format of release 0.1.0.
const FORMAT_VERSION: u32 = 3;
/// The same structures, followed by a [`StateExtension`].
const EXTENDED_FORMAT_VERSION: u32 = 4;
/// The extended format, followed by an [`OverrideRecord`]. Only a shard that has one uses it.
const OVERRIDE_FORMAT_VERSION: u32 = 5;
/// The override format, followed by [`DeletionVersions`]. Only a shard that has some uses it.
const DELETION_FORMAT_VERSION: u32 = 6;

/// The `deletion_layout_version` of each placement in which it is not 0, in order of tenant names.
type DeletionVersions = Vec<(Arc<str>, u64)>;

/// The shard's part of a manifest.
#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotRoot {
    /// Holds a [`StoredState`].
    pub state_file: FileRef,
    /// The changes since `state_file`, oldest first.
    pub state_delta_files: Vec<FileRef>,
    pub indexes: Vec<StoredIndex>,
    /// The root file of the payload indexes, if there are any.
    pub payload_index_file: Option<FileRef>,
}

/// Follows the [`SnapshotRoot`] unless it has the default value. Release 0.1.0 ignores it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RootExtension {
    pub purge: PurgeState,
    /// No file of the snapshot holds data that was deleted at or before this log index.
    pub purged_index: u64,
    /// For the vector files that a restore does not read whole.
    pub metadata_checksums: BTreeMap<FileRef, MetadataChecksum>,
}

impl SnapshotRoot {
    pub fn encode(&self, extension: &RootExtension) -> Vec<u8> {
        if *extension == RootExtension::default() {
            return encode_versioned(self);
        }
        encode_versioned(&(self, extension))
    }

    pub fn decode(bytes: &[u8]) -> ParseResult<(Self, RootExtension)> {
        let root: Self = decode_versioned(bytes)?;
        if encode_versioned(&root).len() == bytes.len() {
            return Ok((root, RootExtension::default()));
        }
        decode_versioned(bytes)
    }
}

/// Returns the size of the files that a load of `manifest` reads: all but those read on demand.
pub fn estimate_loaded_file_bytes(manifest: &Manifest) -> u64 {
    let root = SnapshotRoot::decode(&manifest.contents.state).into_iter();
    let files = root.flat_map(|(_, extension)| extension.metadata_checksums);
    files.fold(
        manifest.get_total_bytes(),
        |total_bytes, (file, metadata)| {
            total_bytes.saturating_sub(file.length.saturating_sub(metadata.length.into()))
        },
    )
}

/// Returns the log index through which the files of `manifest` hold no deleted data.
pub fn read_purged_index(manifest: &Manifest) -> u64 {
    SnapshotRoot::decode(&manifest.contents.state)
        .map_or(0, |(_, extension)| extension.purged_index)
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredIndex {
    pub generation_id: u64,
    pub file: FileRef,
}

/// Everything that the log determines, apart from the rows. Its encoding is the same on all
/// replicas at one position.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredState {
    pub collection_uuid: String,
    pub shard_index: u32,
    pub applied_index: u64,
    pub items: StoredTable,
    pub generations: Vec<(GenerationMetadata, StoredTable)>,
    #[serde(deserialize_with = "crate::collections::deserialize_set")]
    pub dropped_generations: OrdSet<String>,
    pub indexed_keys: IndexedKeys,
    pub tenants: TenantTable,
    pub clients: ClientRecords,
    #[serde(skip)]
    pub extension: StateExtension,
}

/// The state that release 0.1.0 lacks. The base file and each delta hold all of it. While
/// `format_version` is 1 it is not stored, so its other fields must have their defaults.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StateExtension {
    pub format_version: u32,
    #[serde(skip)]
    pub last_override: OverrideRecord,
    pub has_explicit_tenants: bool,
    /// The `on_disk` and the `datatype` of each generation.
    pub storage_options: Vec<(bool, i32)>,
    pub tenants: TenantExtensions,
    #[serde(deserialize_with = "crate::collections::deserialize_map")]
    pub placements: Placements,
}

impl Default for StateExtension {
    fn default() -> Self {
        Self {
            format_version: CLUSTER_VERSION_1,
            last_override: OverrideRecord::default(),
            has_explicit_tenants: false,
            storage_options: Vec::new(),
            tenants: TenantExtensions::new(),
            placements: Placements::new(),
        }
    }
}

impl StateExtension {
    fn list_deletion_versions(&self) -> DeletionVersions {
        let placements = self.placements.iter();
        placements
            .filter(|(_, placement)| placement.deletion_layout_version > 0)
            .map(|(name, placement)| (name.clone(), placement.deletion_layout_version))
            .collect()
    }

    /// Sets the fields that are stored after the extension.
    fn with_trailer(mut self, last_override: OverrideRecord, versions: DeletionVersions) -> Self {
        self.last_override = last_override;
        for (name, version) in versions {
            if let Some(placement) = self.placements.get_mut(&name) {
                Arc::make_mut(placement).deletion_layout_version = version;
            }
        }
        self
    }
}

impl StoredState {
    /// Must follow decoding, which omits those fields of the generations.
    pub fn restore_storage_options(&mut self) {
        let options = &self.extension.storage_options;
        for ((metadata, _), &options) in self.generations.iter_mut().zip(options) {
            (metadata.spec.on_disk, metadata.spec.datatype) = options;
        }
    }

    pub fn find_vectors(&self, generation_id: u64) -> Option<&StoredTable> {
        let mut generations = self.generations.iter();
        generations
            .find_map(|(metadata, vectors)| (metadata.id == generation_id).then_some(vectors))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredTable {
    pub next_row_number: u64,
    pub segments: Vec<(StoredRows, Liveness)>,
}

pub(crate) fn encode_versioned(value: &impl Serialize) -> Vec<u8> {
    encode_with_version(FORMAT_VERSION, value)
}

pub(crate) fn decode_versioned<T: DeserializeOwned>(bytes: &[u8]) -> ParseResult<T> {
    decode_with_version(FORMAT_VERSION, bytes)
}

/// Encodes a state or a delta. Release 0.1.0 can read the result if it can have applied the log.
pub(super) fn encode_extended(value: &impl Serialize, extension: &StateExtension) -> Vec<u8> {
    if extension.format_version == CLUSTER_VERSION_1 {
        return encode_versioned(value);
    }
    let deletion_versions = extension.list_deletion_versions();
    if !deletion_versions.is_empty() {
        let fields = (value, extension, extension.last_override, deletion_versions);
        return encode_with_version(DELETION_FORMAT_VERSION, &fields);
    }
    if extension.last_override != OverrideRecord::default() {
        let fields = (value, extension, extension.last_override);
        return encode_with_version(OVERRIDE_FORMAT_VERSION, &fields);
    }
    encode_with_version(EXTENDED_FORMAT_VERSION, &(value, extension))
}

pub(super) fn decode_extended<T: DeserializeOwned>(
    bytes: &[u8],
) -> ParseResult<(T, StateExtension)> {
    if postcard::from_bytes(bytes) == Ok(FORMAT_VERSION) {
        return Ok((decode_versioned(bytes)?, StateExtension::default()));
    }
    let (value, extension) = match postcard::from_bytes(bytes) {
        Ok(DELETION_FORMAT_VERSION) => {
            let (value, extension, last_override, versions) =
                decode_with_version(DELETION_FORMAT_VERSION, bytes)?;
            (
                value,
                StateExtension::with_trailer(extension, last_override, versions),
            )
        }
        Ok(OVERRIDE_FORMAT_VERSION) => {
            let (value, extension, last_override) =
                decode_with_version(OVERRIDE_FORMAT_VERSION, bytes)?;
            (
                value,
                StateExtension::with_trailer(extension, last_override, Vec::new()),
            )
        }
        _ => decode_with_version(EXTENDED_FORMAT_VERSION, bytes)?,
    };
    ensure!(
        extension.format_version <= MAX_CLUSTER_VERSION,
        "the shard state has cluster version {}; this build supports at most {MAX_CLUSTER_VERSION}",
        extension.format_version
    );
    Ok((value, extension))
}

fn encode_with_version(version: u32, value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(version, value)).expect("every stored collection has a known length")
}

fn decode_with_version<T: DeserializeOwned>(expected_version: u32, bytes: &[u8]) -> ParseResult<T> {
    let describe_error = |error| format!("the shard state is malformed: {error}");
    let (version, body) = postcard::take_from_bytes::<u32>(bytes).map_err(describe_error)?;
    ensure!(
        version == expected_version,
        "the shard state has format_version={version}; expected {expected_version}"
    );
    postcard::from_bytes(body).map_err(describe_error)
}

#[cfg(test)]
mod tests {
    use raftvec_resharding::Placement;

    use super::*;

    #[test]
    fn encoded_state_keeps_the_deletion_layout_versions() {
        let mut extension = StateExtension {
            format_version: MAX_CLUSTER_VERSION,
            ..StateExtension::default()
        };
        extension.last_override.epoch = 3;
        for (name, version) in [("deleted", 7), ("moved", 0)] {
            let mut placement = Placement::default();
            placement.deletion_layout_version = version;
            extension
                .placements
                .insert(name.into(), Arc::new(placement));
        }
        let (value, decoded) = decode_extended::<u8>(&encode_extended(&5u8, &extension)).unwrap();
        assert_eq!((value, decoded.last_override.epoch), (5, 3));
        assert_eq!(decoded.placements, extension.placements);
    }
}
