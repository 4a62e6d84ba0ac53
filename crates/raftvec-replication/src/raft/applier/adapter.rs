//! openraft's state machine traits for [`Applier`].

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};

use super::{Applier, LoadState};
use crate::raft::{
    LogId, RaftSnapshot, SnapshotData, SnapshotMeta, StoredMembership, TypeConfig, get_command_size,
};

/// An `apply` call takes no further entry once it has this size. A large call amortizes the start of
/// the state machine's pipeline.
const MAX_APPLY_BYTES: u64 = 8 << 20;

impl RaftStateMachine<TypeConfig> for Arc<Applier> {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let load_state = self.load_state.borrow().clone();
        let position = match load_state {
            LoadState::Pending(position) => position,
            _ => {
                self.access_state(None, |_, position| position.clone())
                    .await?
            }
        };
        Ok((position.last_log_id, position.last_membership))
    }

    async fn apply<S>(&mut self, mut stream: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        self.wait_for_load().await?;
        if *self.load_state.borrow() == LoadState::Cancelled {
            while stream.try_next().await?.is_some() {}
            return Ok(());
        }
        loop {
            let (mut entries, mut responders, mut byte_count) = (Vec::new(), Vec::new(), 0);
            while byte_count < MAX_APPLY_BYTES
                && let Some((entry, responder)) = stream.try_next().await?
            {
                byte_count += get_command_size(&entry);
                entries.push(entry);
                responders.push(responder);
            }
            if entries.is_empty() {
                return Ok(());
            }
            for (result, responder) in self
                .apply_entries(entries)
                .await?
                .into_iter()
                .zip(responders)
            {
                if let Some(responder) = responder {
                    responder.send(result);
                }
            }
        }
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        snapshot: SnapshotData,
    ) -> io::Result<()> {
        let snapshot = snapshot
            .ok_or_else(|| io::Error::other(format!("snapshot {meta} was not downloaded")))?;
        let snapshot = self.publish_download(snapshot).await?;
        self.replace_state(Some(snapshot)).await?;
        self.finish_deferred_load();
        self.group.gate.close();
        let (log, meta) = (self.log.clone(), meta.clone());
        Ok(self
            .access_state(None, move |_, _| log.adopt_snapshot(&meta))
            .await??)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        let snapshot = self.describe_newest_snapshot();
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

/// Reports a snapshot that is already durable. openraft treats a failed build as fatal, so saving
/// happens outside it, where a full disk only postpones the snapshot.
impl RaftSnapshotBuilder<TypeConfig> for Arc<Applier> {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        Ok(self.describe_newest_snapshot())
    }
}
