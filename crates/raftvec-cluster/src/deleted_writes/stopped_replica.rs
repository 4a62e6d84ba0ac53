//! Reads the write ids from the files of a replica that is being deleted.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftvec_api::{Error, Result};
use raftvec_replication::{GroupId, ReplicaHost};
use raftvec_transfer::BlockingExecutor;

use crate::{ShardMachine, WriteIdChange, WriteIdSet};

/// Stops the replica of `group_id`, and returns the ids in its state and in the rest of its log. The
/// group may have acknowledged entries that this replica has not applied, as after a restart.
///
/// Returns `None` if the replica has no data, as on a replaced disk.
pub(super) async fn collect_write_ids<S: ShardMachine>(
    host: &ReplicaHost,
    executor: BlockingExecutor,
    group_id: GroupId,
    machine: Option<Arc<S>>,
) -> Result<Option<WriteIdSet>> {
    let replica = host.stop_replica(group_id).await.map_err(convert_error)?;
    let repository = replica.repository.clone();
    let collect = move || S::collect_write_ids(machine.as_deref(), &repository);
    let (applied_index, mut applied_ids) = executor.run(collect).await.map_err(convert_error)?;
    let (mut last_index, mut logged_writes) = (applied_index, BTreeMap::new());
    loop {
        let entries = replica
            .read_entries(last_index + 1)
            .await
            .map_err(convert_error)?;
        match entries.last() {
            Some((index, _)) => last_index = *index,
            None => break,
        }
        let decode =
            move || {
                let entries = entries.into_iter();
                Vec::from_iter(entries.filter_map(|(index, command)| {
                    Some((index, S::decode_write_id_change(command?)?))
                }))
            };
        for (index, change) in executor.run(decode).await {
            match change {
                WriteIdChange::Write(client, layout) => {
                    _ = logged_writes.insert(index, (client, layout))
                }
                WriteIdChange::Expiry(through_index) => {
                    logged_writes = logged_writes.split_off(&through_index.saturating_add(1));
                    if through_index >= applied_index {
                        applied_ids = WriteIdSet::default();
                    }
                }
            }
        }
    }
    let (clients, layout_versions) = logged_writes.into_values().unzip();
    let logged_ids = WriteIdSet {
        clients,
        layout_versions,
    };
    Ok((last_index > 0).then(|| applied_ids.merge_set(logged_ids)))
}

fn convert_error(error: impl ToString) -> Error {
    Error::unavailable(error.to_string())
}
