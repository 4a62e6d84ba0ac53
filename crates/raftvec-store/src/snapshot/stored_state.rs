//! The state that a snapshot stores, and its difference from that of an earlier snapshot.

use std::collections::HashMap;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use raftvec_api::ShardQuarantines;

use super::messages::{self, SegmentRows};
use super::records::{
    decode_client, decode_marker, decode_tenant, encode_client, encode_marker, encode_tenant,
};
use super::stored_rows::{RowFiles, StoredRows, StoredTable};
use crate::apply::{AbsenceMarkers, AppliedReplacements};
use crate::deduplication::ClientRecords;
use crate::generation::GenerationMetadata;
use crate::overrides::OverrideRecord;
use crate::placement::Placements;
use crate::rows::{Liveness, ParseResult, ensure};
use crate::tenant::TenantTable;
use crate::view::IndexedKeys;

/// Everything that the log determines, apart from the rows. Its encoding is the same on all
/// replicas at one position.
#[derive(Default)]
pub(super) struct StoredState {
    pub format_version: u32,
    pub collection_uuid: String,
    pub shard_index: u32,
    pub applied_index: u64,
    pub items: StoredTable,
    pub generations: Vec<(GenerationMetadata, StoredTable)>,
    pub dropped_generations: OrdSet<String>,
    pub indexed_keys: IndexedKeys,
    pub tenants: TenantTable,
    pub clients: ClientRecords,
    pub absence_markers: AbsenceMarkers,
    pub applied_replacements: AppliedReplacements,
    pub placements: Placements,
    pub has_explicit_tenants: bool,
    pub min_alias_version: u64,
    pub last_override: OverrideRecord,
    pub quarantines: Arc<ShardQuarantines>,
}

impl StoredState {
    pub fn find_vectors(&self, generation_id: u64) -> Option<&StoredTable> {
        let mut generations = self.generations.iter();
        generations
            .find_map(|(metadata, vectors)| (metadata.id == generation_id).then_some(vectors))
    }

    /// Returns the changes since `previous`. Those since the default state are the whole state.
    pub fn compute_delta(&self, previous: &Self) -> messages::State {
        let generations = self.generations.iter().map(|(metadata, vectors)| {
            let previous_segments = previous.list_vector_segments(metadata.id);
            messages::Generation {
                id: metadata.id,
                spec: Some(metadata.spec.clone()),
                is_active_by_default: metadata.is_active_by_default,
                vectors: Some(encode_table(previous_segments, vectors)),
            }
        });
        messages::State {
            format_version: self.format_version,
            collection_uuid: self.collection_uuid.clone(),
            shard_index: self.shard_index,
            applied_index: self.applied_index,
            previous_applied_index: previous.applied_index,
            items: Some(encode_table(&previous.items.segments, &self.items)),
            generations: generations.collect(),
            dropped_generations: self.dropped_generations.iter().cloned().collect(),
            indexed_keys: (*self.indexed_keys).clone(),
            tenants: list_changes(
                previous.tenants.get_records(),
                self.tenants.get_records(),
                |name, tenant| encode_tenant(name, tenant.map(Arc::as_ref)),
            ),
            clients: list_changes(
                &previous.clients.clients,
                &self.clients.clients,
                encode_client,
            ),
            placements: list_changes(&previous.placements, &self.placements, |name, placement| {
                messages::Placement {
                    tenant: name.to_string(),
                    record: placement.map(|placement| (**placement).clone().into()),
                }
            }),
            absence_markers: list_changes(
                &previous.absence_markers,
                &self.absence_markers,
                |name, markers| messages::TenantMarkers {
                    tenant: name.to_string(),
                    markers: markers.into_iter().flatten().map(encode_marker).collect(),
                },
            ),
            replacements: list_changes(
                &previous.applied_replacements,
                &self.applied_replacements,
                |(name, ticket), record| messages::Replacement {
                    tenant: name.to_string(),
                    ticket: *ticket,
                    record: record.cloned(),
                },
            ),
            last_tenant_id: self.tenants.last_id,
            expired_client_index: self.clients.expired_index,
            has_explicit_tenants: self.has_explicit_tenants,
            min_alias_version: self.min_alias_version,
            quarantines: Some((*self.quarantines).clone())
                .filter(|known| *known != ShardQuarantines::default()),
            last_override: Some(messages::Override {
                epoch: self.last_override.epoch,
                version_offset: self.last_override.version_offset,
                layout_epoch: self.last_override.layout_epoch,
            }),
        }
    }

    pub fn apply_delta(mut self, delta: messages::State) -> ParseResult<Self> {
        ensure!(
            delta.previous_applied_index == self.applied_index,
            "the state file has previous_applied_index={}; expected {}",
            delta.previous_applied_index,
            self.applied_index
        );
        let generations = delta.generations.into_iter().map(|generation| {
            let metadata = GenerationMetadata {
                id: generation.id,
                spec: generation.spec.unwrap_or_default(),
                is_active_by_default: generation.is_active_by_default,
            };
            let vectors = decode_table(self.list_vector_segments(metadata.id), generation.vectors)?;
            Ok((metadata, vectors))
        });
        let generations = generations.collect::<ParseResult<_>>()?;
        for tenant in delta.tenants {
            let name = tenant.name.clone();
            match decode_tenant(tenant)? {
                Some(record) => self.tenants.insert(&name, record),
                None => drop(self.tenants.remove(&name)),
            }
        }
        self.tenants.last_id = delta.last_tenant_id;
        for change in delta.absence_markers {
            let markers = Vec::from_iter(change.markers.into_iter().map(decode_marker));
            let markers = (!markers.is_empty()).then_some(markers);
            apply_change(&mut self.absence_markers, change.tenant.into(), markers);
        }
        for change in delta.replacements {
            let key = (change.tenant.into(), change.ticket);
            apply_change(&mut self.applied_replacements, key, change.record);
        }
        for client in delta.clients {
            let id = client.get_id();
            apply_change(&mut self.clients.clients, id, decode_client(client));
        }
        for placement in delta.placements {
            let record = placement.record.map(TryInto::try_into).transpose()?;
            let name = placement.tenant.into();
            apply_change(&mut self.placements, name, record.map(Arc::new));
        }
        let last_override = delta.last_override.unwrap_or_default();
        Ok(Self {
            format_version: delta.format_version,
            collection_uuid: delta.collection_uuid,
            shard_index: delta.shard_index,
            applied_index: delta.applied_index,
            items: decode_table(&self.items.segments, delta.items)?,
            generations,
            dropped_generations: delta.dropped_generations.into_iter().collect(),
            indexed_keys: Arc::new(delta.indexed_keys),
            tenants: self.tenants,
            absence_markers: self.absence_markers,
            applied_replacements: self.applied_replacements,
            clients: ClientRecords {
                clients: self.clients.clients,
                expired_index: delta.expired_client_index,
            },
            placements: self.placements,
            has_explicit_tenants: delta.has_explicit_tenants,
            min_alias_version: delta.min_alias_version,
            quarantines: Arc::new(delta.quarantines.unwrap_or_default()),
            last_override: OverrideRecord {
                epoch: last_override.epoch,
                version_offset: last_override.version_offset,
                layout_epoch: last_override.layout_epoch,
            },
        })
    }

    fn list_vector_segments(&self, generation_id: u64) -> &[(StoredRows, Liveness)] {
        self.find_vectors(generation_id)
            .map_or(&[], |vectors| &vectors.segments)
    }
}

/// Encodes each key whose value differs, with its new value or `None` if it was removed. Skips the
/// nodes that the maps share, so the time follows the number of changes.
fn list_changes<K: Ord, V: PartialEq, M>(
    previous: &OrdMap<K, V>,
    current: &OrdMap<K, V>,
    encode_change: impl Fn(&K, Option<&V>) -> M,
) -> Vec<M> {
    let changes = previous.diff(current).map(|change| match change {
        DiffItem::Add(key, value)
        | DiffItem::Update {
            new: (key, value), ..
        } => encode_change(key, Some(value)),
        DiffItem::Remove(key, _) => encode_change(key, None),
    });
    changes.collect()
}

fn apply_change<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}

fn encode_table(
    previous_segments: &[(StoredRows, Liveness)],
    current: &StoredTable,
) -> messages::Table {
    let previous_rows = previous_segments.iter().map(|(rows, _)| rows);
    let previous_indexes: HashMap<_, usize> = previous_rows.zip(0..).collect();
    let encode_as_kept = |rows, liveness: &Liveness| {
        let previous_index = *previous_indexes.get(rows)?;
        let (_, previous_liveness) = &previous_segments[previous_index];
        let offsets = liveness.list_newly_dead_offsets(previous_liveness)?;
        Some(messages::Segment {
            rows: Some(SegmentRows::Kept(messages::KeptSegment {
                previous_index: previous_index as u64,
                newly_dead_offsets: offsets.into_iter().map(u32::from).collect(),
            })),
            ..messages::Segment::default()
        })
    };
    let segments = current.segments.iter().map(|(rows, liveness)| {
        encode_as_kept(rows, liveness).unwrap_or_else(|| encode_segment(rows, liveness))
    });
    messages::Table {
        next_row_number: current.next_row_number,
        segments: segments.collect(),
    }
}

fn encode_segment(rows: &StoredRows, liveness: &Liveness) -> messages::Segment {
    messages::Segment {
        rows: Some(match &rows.source {
            &RowFiles::Whole(file) => SegmentRows::Whole(file.into()),
            RowFiles::Subset {
                files,
                row_number_gaps,
            } => SegmentRows::Subset(messages::RowSubset::new(
                files.iter().map(|&file| file.into()).collect(),
                row_number_gaps.clone(),
            )),
        }),
        first_row_number: rows.first_row_number,
        dead_words: liveness.as_dead_words().to_vec(),
    }
}

fn decode_table(
    previous_segments: &[(StoredRows, Liveness)],
    table: Option<messages::Table>,
) -> ParseResult<StoredTable> {
    let table = table.unwrap_or_default();
    let segments = table.segments.into_iter();
    Ok(StoredTable {
        next_row_number: table.next_row_number,
        segments: segments
            .map(|segment| decode_segment(previous_segments, segment))
            .collect::<ParseResult<_>>()?,
    })
}

fn decode_segment(
    previous_segments: &[(StoredRows, Liveness)],
    segment: messages::Segment,
) -> ParseResult<(StoredRows, Liveness)> {
    let source = match segment.rows.ok_or("a segment has no rows")? {
        SegmentRows::Whole(file) => RowFiles::Whole(file.into()),
        SegmentRows::Subset(subset) => RowFiles::Subset {
            row_number_gaps: subset.list_gaps(),
            files: subset.files.into_iter().map(Into::into).collect(),
        },
        SegmentRows::Kept(kept) => {
            let (index, offsets) = (kept.previous_index, kept.newly_dead_offsets);
            let (rows, mut liveness) = (previous_segments.get(index as usize).cloned())
                .ok_or_else(|| format!("no segment has previous_index={index}"))?;
            ensure!(
                offsets.iter().all(|&offset| offset <= u16::MAX.into()),
                "a newly dead offset exceeds {}",
                u16::MAX
            );
            liveness.mark_dead_rows(offsets.iter().map(|&offset| offset as usize));
            return Ok((rows, liveness));
        }
    };
    let rows = StoredRows {
        first_row_number: segment.first_row_number,
        source,
    };
    Ok((rows, Liveness::from_dead_words(segment.dead_words)))
}
