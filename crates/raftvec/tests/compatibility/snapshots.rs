//! Loads the snapshots without a node, whose background threads could hide a lost index by
//! rebuilding it.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use raftvec_api::sharding::get_home_shard;
use raftvec_snapshot::{OsFileSystem, Repository};
use raftvec_store::{Shard, ShardConfig};

use crate::contents::Contents;
use crate::writer::{GRAPH_TENANT, SHARD_COUNT};

const CATALOG_GROUP_ID: u64 = 0;

pub fn check_snapshots(data_directory: &Path, expected: &Contents) -> Result<()> {
    let cluster_id = u128::from_str_radix(&expected.cluster_id.replace('-', ""), 16)?;
    let open_repository = |group_id| {
        let path = data_directory.join(format!("snapshots/group-{group_id}"));
        Repository::open(Arc::new(OsFileSystem), &path, cluster_id, group_id)
    };
    assert!(
        open_repository(CATALOG_GROUP_ID)?
            .get_newest_snapshot()
            .is_some()
    );
    for shard_index in 0..SHARD_COUNT {
        let repository = open_repository(u64::from(shard_index) + 1)?;
        let snapshot = repository.get_newest_snapshot().unwrap();
        let manifest = snapshot.manifest();
        assert!(
            manifest.last_applied_index < expected.positions[&shard_index],
            "shard {shard_index} has no log after its snapshot"
        );
        let shard = Shard::new(ShardConfig::new(
            &expected.collection_uuid,
            expected.decode_spec(),
            shard_index,
        ));
        shard.restore(&repository, manifest)?;
        for entry in &manifest.contents.files {
            repository.verify_file(&entry.file)?;
        }
        let statistics = shard.get_statistics();
        assert_eq!(statistics.unlinked_count, 0);
        let has_graph = shard_index == get_home_shard(GRAPH_TENANT, SHARD_COUNT);
        assert_eq!(statistics.measured_recall.is_some(), has_graph);
    }
    Ok(())
}
