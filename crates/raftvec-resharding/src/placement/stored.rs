//! The stored form of a [`Placement`].

use std::collections::BTreeMap;

use raftvec_api::{TenantLayout, TenantMove};

use super::{Phase, Placement};

/// A phase is stored as its index, so a new one goes last.
const PHASES: [Phase; 5] = [
    Phase::Idle,
    Phase::Staged,
    Phase::Frozen,
    Phase::Switched,
    Phase::Recovering,
];

/// The fields of a [`Placement`], as part of a shard's state file. `docs/reference/file-formats.md` has the
/// rules for changes.
#[derive(Clone, PartialEq, prost::Message)]
#[expect(missing_docs, reason = "`Placement` documents the fields")]
pub struct StoredPlacement {
    #[prost(message, optional, tag = "1")]
    pub layout: Option<TenantLayout>,
    #[prost(btree_map = "uint32, uint64", tag = "2")]
    pub dependencies: BTreeMap<u32, u64>,
    #[prost(uint64, tag = "3")]
    pub version_offset: u64,
    #[prost(message, optional, tag = "4")]
    pub tenant_move: Option<TenantMove>,
    #[prost(uint64, tag = "5")]
    pub deletion_layout_version: u64,
    #[prost(uint64, tag = "6")]
    pub attempt_version: u64,
    #[prost(uint32, tag = "7")]
    pub phase: u32,
}

impl From<Placement> for StoredPlacement {
    fn from(placement: Placement) -> Self {
        let phase = PHASES.iter().position(|&phase| phase == placement.phase);
        Self {
            layout: placement.layout,
            dependencies: placement.dependencies,
            version_offset: placement.version_offset,
            tenant_move: placement.tenant_move,
            deletion_layout_version: placement.deletion_layout_version,
            attempt_version: placement.attempt_version,
            phase: phase.expect("PHASES lists every phase") as u32,
        }
    }
}

impl TryFrom<StoredPlacement> for Placement {
    type Error = String;

    fn try_from(stored: StoredPlacement) -> Result<Self, String> {
        Ok(Self {
            layout: stored.layout,
            dependencies: stored.dependencies,
            version_offset: stored.version_offset,
            tenant_move: stored.tenant_move,
            deletion_layout_version: stored.deletion_layout_version,
            attempt_version: stored.attempt_version,
            phase: *(PHASES.get(stored.phase as usize))
                .ok_or_else(|| format!("a placement has the unknown phase {}", stored.phase))?,
        })
    }
}
