//! The replicated record of nodes, collections and placement.

mod aliases;
mod backup_policies;
mod command;
mod conversions;
mod demotions;
mod format;
mod group;
mod legacy;
mod machine;
mod messages;
mod new_shards;
mod retry_records;
mod settings;
mod state;
mod update;

pub(crate) use command::Command;
pub(crate) use demotions::IncarnationRecord;
pub(crate) use group::{Group, MoveReason, ReadReplica, ReplicaMove};
pub(crate) use machine::{CatalogMachine, CatalogReplica};
pub(crate) use new_shards::ShardAddition;
pub use retry_records::RequestId;
pub(crate) use retry_records::{DeletedShard, KeyedCommand, RequestRecord, RetryRecords};
pub(crate) use state::{
    CATALOG_GROUP_ID, CatalogExtension, CatalogState, CollectionRecord, NodeRecord, Tombstone,
};
pub(crate) use update::CatalogUpdate;
