//! Deliberate bugs that show that the fault tests can fail.
//!
//! Product code asks [`is_enabled`] at the point where each bug would be. Without debug
//! assertions that function is the constant `false`, so a release build contains none of them.

use std::cell::Cell;
use std::sync::LazyLock;

/// Environment variable that enables one mutation, by variant name, in a debug build.
pub const ENVIRONMENT_VARIABLE: &str = "RAFTVEC_MUTATION";

/// A deliberate bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The log reports an append as durable before fsync.
    AcknowledgeBeforeFsync,
    /// The log is trimmed before the snapshot that covers it is durable.
    TrimBeforeSnapshotDurable,
    /// A snapshot records a position one entry after its state.
    SnapshotPositionTooHigh,
    /// A snapshot records a position one entry before its state.
    SnapshotPositionTooLow,
    /// An index file claims to cover rows that it has not linked.
    WrongIndexPosition,
    /// A generation loads the index file of another generation.
    LoadOtherGenerationIndex,
    /// An index file gives a table the cells of another table.
    SaveOtherTableCells,
    /// A rejoining replica needs replies only from a majority of an odd voter set.
    PollMajorityOfOddSet,
    /// A rejoining replica skips a demoted voter without reading the demotion epoch.
    SkipDemotedVoterWithoutCatalog,
    /// Candidates and leaders count a demoted voter.
    CountDemotedVoter,
    /// A replica whose poll may have skipped a voter serves without a new entry.
    OmitBarrierEntry,
    /// A rebooted replica whose disk names no other voter resumes without a verified placement.
    TrustOldPlacement,
    /// A machine that returns with its marker votes although another has replaced it.
    OmitIncarnationCheck,
    /// A peer whose disk is stalled keeps its marker, although it has not stored a new incarnation.
    KeepMarkerWithoutIncarnation,
    /// `cluster recover` resumes a copied disk although its former machine may have a valid marker.
    IgnoreFormerMachine,
    /// A download takes the snapshot with the greatest index, whichever history it belongs to.
    FetchSnapshotOfAnyHistory,
    /// The override leaves the demotions of the entries that it gives up in effect.
    KeepDemotionAfterOverride,
    /// A group continues with its next term after `cluster recover`.
    ReuseTermAfterRecover,
    /// The polls of a catch-up after the override need no reply.
    KeepOverrideInEffect,
    /// A restarted replica answers reads before it has caught up.
    ServeBeforeCatchUp,
    /// A read does not wait for its session token's position.
    IgnoreSessionToken,
    /// A read replica answers a read without a token from its own state.
    SkipReadIndexOnReadReplica,
    /// An exact query panics.
    PanicInExactQuery,
    /// A duplicate write is applied again.
    SkipDeduplication,
    /// A backfill vector is attached although the item's version has changed.
    AcceptStaleBackfill,
    /// A backfill vector is attached although a field that it names as embedded has changed.
    AcceptChangedEmbeddedFields,
    /// A backup captures its shards at different times.
    CaptureShardsSeparately,
    /// A router sends a retried write straight to its tenant's newest layout.
    SkipPreviousLayout,
    /// Replacing one vector of an item keeps its version and its vectors of other generations.
    KeepStaleVectors,
    /// A replacement evaluates its filter after its upsert, and so deletes new items too.
    DeleteUpsertedMatches,
    /// The payload indexes on the slots of edited items keep their old values.
    HideEditsFromPayloadIndexes,
    /// A payload edit loses the sparse vectors of its items.
    LoseSparseVectorsInEdit,
    /// The sparse indexes keep the rows that have been deleted or replaced.
    KeepDeadSparseRows,
    /// A shard with an odd index reports statistics without its items.
    OmitShardStatistics,
    /// The responses for a moved tenant omit the positions of its earlier shards.
    OmitMoveDependencies,
    /// The reads of an HTTP request without a token send the tokens of its earlier responses.
    ReuseResponseToken,
    /// Each read of a query uses the newest view of its shard.
    ReadWithoutPinnedViews,
    /// A move does not copy the writes that precede its freeze.
    SkipFinalCopy,
    /// A shard accepts a step of an attempt that it has ended.
    AcceptDelayedMoveStep,
    /// The comparison after `force-rejoin` assumes that an overridden shard has all its rows.
    TrustOverriddenShard,
    /// A shard applies a quarantine step although another command has fenced the tenant since.
    IgnoreFenceId,
}

static PROCESS_MUTATION_NAME: LazyLock<Option<String>> =
    LazyLock::new(|| std::env::var(ENVIRONMENT_VARIABLE).ok());

thread_local! {
    static THREAD_MUTATION: Cell<Option<Mutation>> = const { Cell::new(None) };
}

/// Returns whether `mutation` is enabled for this thread or this process.
#[inline(always)]
pub fn is_enabled(mutation: Mutation) -> bool {
    cfg!(debug_assertions)
        && (THREAD_MUTATION.get() == Some(mutation)
            || PROCESS_MUTATION_NAME
                .as_ref()
                .is_some_and(|name| *name == format!("{mutation:?}")))
}

/// Enables `mutation` on the calling thread until the returned guard is dropped.
#[must_use]
pub fn enable_on_thread(mutation: Mutation) -> MutationGuard {
    MutationGuard {
        previous: THREAD_MUTATION.replace(Some(mutation)),
    }
}

/// Restores the thread's previous mutation when dropped.
pub struct MutationGuard {
    previous: Option<Mutation>,
}

impl Drop for MutationGuard {
    fn drop(&mut self) {
        THREAD_MUTATION.set(self.previous);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mutation_is_enabled_only_under_its_guard_in_debug_builds() {
        let guard = enable_on_thread(Mutation::SkipDeduplication);
        assert_eq!(
            is_enabled(Mutation::SkipDeduplication),
            cfg!(debug_assertions)
        );
        assert!(!is_enabled(Mutation::AcceptStaleBackfill));
        drop(guard);
        assert!(!is_enabled(Mutation::SkipDeduplication));
    }
}
