//! Generates the protobuf messages and gRPC services.

/// Messages that the HTTP API and `raftvec cluster status --json` expose as they are.
const JSON_MESSAGES: &[&str] = &[
    "BackupPolicy",
    "ClusterStatus",
    "Collection",
    "CollectionSpec",
    "ContinuousBackup",
    "GenerationSpec",
    "GroupOutage",
    "MemoryUsage",
    "Node",
    "NodeStatus",
    "PendingPurge",
    "PurgeStatus",
    "ReadLoad",
    "ReplicaMove",
    "ReplicaStatus",
    "RecoveryProgress",
    "RecoverClusterResponse",
    "RefusalDetail",
    "ShardPlacement",
    "SparseFieldSpec",
];

/// Messages in the state of a tenant's move. Snapshots store the first three, so a new field in those
/// needs a new cluster version.
const MOVE_MESSAGES: [&str; 7] = [
    "Cutover",
    "TenantLayout",
    "TenantMove",
    "TenantErasures",
    "PartitionState",
    "PayloadIndexSpec",
    "ShardSchema",
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let files = [
        "raftvec/v1/service.proto",
        "raftvec/v1/backup.proto",
        "raftvec/v1/log.proto",
    ];
    let descriptors = protox::compile(files, ["proto"])?;
    let output_directory = std::path::PathBuf::from(std::env::var("OUT_DIR")?);
    let encoded_descriptors = protox::prost::Message::encode_to_vec(&descriptors);
    std::fs::write(
        output_directory.join("descriptors.bin"),
        encoded_descriptors,
    )?;
    let serde_attributes = "#[derive(serde::Serialize, serde::Deserialize)] #[serde(default)]";
    JSON_MESSAGES
        .iter()
        .chain(&MOVE_MESSAGES)
        .fold(tonic_prost_build::configure(), |builder, name| {
            builder.type_attribute(format!(".raftvec.v1.{name}"), serde_attributes)
        })
        .boxed(".raftvec.v1.WriteResponse.tenant_move")
        .boxed(".raftvec.v1.WriteResponse.partition")
        .bytes(".")
        .btree_map(".")
        .boxed(".raftvec.v1.DataRequest.kind.read")
        .boxed(".raftvec.v1.DataRequest.kind.write")
        .boxed(".raftvec.v1.Error.layout")
        .boxed(".raftvec.v1.ShardRoute.alias")
        .boxed(".raftvec.v1.RecordRefusal.refusal")
        .boxed(".raftvec.v1.Query.comparison")
        .boxed(".raftvec.v1.Query.ranking")
        .boxed(".raftvec.v1.Query.search_after")
        .boxed(".raftvec.v1.Query.sparse_vector")
        .boxed(".raftvec.v1.Query.view")
        .boxed(".raftvec.v1.SparseVector.document")
        .boxed(".raftvec.v1.QueryResult.omitted_data")
        .boxed(".raftvec.v1.QueryResult.statistics")
        .boxed(".raftvec.v1.ShardCommand.kind.planned_write")
        .boxed(".raftvec.v1.Error.token")
        .boxed(".raftvec.v1.MoveStep.kind.recover")
        .type_attribute(".raftvec.v1.ItemId", "#[derive(PartialOrd, Ord)]")
        .compile_fds(descriptors)?;
    Ok(())
}
