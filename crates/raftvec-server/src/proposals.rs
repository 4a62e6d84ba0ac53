//! Proposes commands to the shards that this node leads.

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use raftvec_api::{
    Error, ErrorCode, Result, ShardCommand, ShardCommandResult, WriteResponse, shard_command,
    shard_command_result,
};
use raftvec_replication::{ProposeError, Refusal};

use crate::{ClusterNode, ShardReplica};

/// Time that a write waits for a majority before its outcome is reported as unknown.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);

pub fn list_led_shards(cluster: &ClusterNode) -> Vec<Arc<ShardReplica>> {
    let mut shards = cluster.list_replicas();
    shards.retain(|shard| shard.replica.get_leader() == cluster.get_node_id());
    shards
}

/// Returns the `format_version` of the shard's next command. A node may learn of a new cluster
/// version from the shard's log before it does from the catalog.
pub fn get_format_version(shard: &ShardReplica) -> u32 {
    let cluster_version = shard.replica.get_cluster_version();
    cluster_version.max(shard.machine.shard.get_format_version())
}

/// Replicates a command and returns the result of applying it.
pub async fn propose_command(
    shard: &ShardReplica,
    kind: shard_command::Kind,
) -> Result<WriteResponse> {
    propose_annotated_command(shard, kind, None).await
}

/// Like [`propose_command`], with an announcement for the replicas' memory budgets.
pub async fn propose_annotated_command(
    shard: &ShardReplica,
    kind: shard_command::Kind,
    growth_announcement: Option<raftvec_api::GrowthAnnouncement>,
) -> Result<WriteResponse> {
    let format_version = get_format_version(shard);
    let mut command = ShardCommand {
        format_version,
        kind: Some(kind),
        keeps_vector_rows: format_version >= raftvec_api::CLUSTER_VERSION_4,
    }
    .encode_to_vec();
    command.extend(
        raftvec_api::CommandAnnotations {
            growth_announcement,
        }
        .encode_to_vec(),
    );
    // The leader may have derived the command from its rows.
    raftvec_snapshot::confirm_loaded_files();
    shard.machine.write_pause.wait_until_resumed().await;
    let result = shard
        .replica
        .propose(command.into(), COMMIT_TIMEOUT)
        .await
        .map_err(convert_propose_error)?;
    match ShardCommandResult::decode(result).map(|result| result.kind) {
        Ok(Some(shard_command_result::Kind::Applied(response))) => Ok(response),
        Ok(Some(shard_command_result::Kind::Refused(error))) => {
            Err(error.add_token(&shard.machine.shard.create_token()))
        }
        _ => Err(Error::outcome_unknown("the shard returned no result")),
    }
}

pub fn convert_propose_error(error: ProposeError) -> Error {
    let (code, leader_node_id) = match error {
        ProposeError::NotLeader { leader } => (ErrorCode::NotLeader, leader),
        ProposeError::Refused(Refusal::NoMajority) => (ErrorCode::Unavailable, None),
        ProposeError::Refused(Refusal::Overloaded) => (ErrorCode::Overloaded, None),
        ProposeError::Refused(Refusal::DiskFull) => (ErrorCode::DiskFull, None),
        ProposeError::Refused(Refusal::TooLarge { .. }) => (ErrorCode::InvalidArgument, None),
        ProposeError::Unknown(_) => (ErrorCode::OutcomeUnknown, None),
    };
    Error {
        leader_node_id,
        ..Error::new(code, error.to_string())
    }
}

/// An expiry through index 0 expires no client.
pub async fn propose_noop(shard: &ShardReplica) {
    propose_expiry(shard, 0).await;
}

pub async fn propose_expiry(shard: &ShardReplica, through_index: u64) {
    let command = shard_command::Kind::ExpireClientsThroughIndex(through_index);
    if let Err(error) = propose_command(shard, command).await {
        tracing::debug!(group_id = shard.replica.get_group_id(), %error, "a leader task is deferred");
    }
}
