//! Damaged logs and snapshots on one replica.

use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::fixture::*;
use crate::record::*;

const DAMAGED_NODE: usize = 0;

/// Returns a cluster whose replicas have two snapshots and later log entries.
async fn start_with_history() -> Result<(Fixture, Record)> {
    let fixture = Fixture::start().await?;
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    record
        .upsert_items(0..select_size(1_000, 30_000), 0)
        .await?;
    fixture.wait_until_linked().await?;
    fixture.trim_logs().await?;
    record.delete_items(0..100).await?;
    record.upsert_items(100..200, 1).await?;
    record.check_replicas(&fixture).await?;
    Ok((fixture, record))
}

/// Starts the damaged node, which must recover and log a warning that contains `expected_text`.
async fn check_repair(mut fixture: Fixture, record: Record, expected_text: &str) -> Result<()> {
    let log_path = fixture.cluster.nodes[DAMAGED_NODE].log_path.clone();
    fs::write(&log_path, "")?;
    println!("repair_time={:.2?}", fixture.start_stopped_nodes().await?);
    record.check_replicas(&fixture).await?;
    record
        .check_recall(&fixture, (0..60).map(generate_query))
        .await?;
    let log = fs::read_to_string(log_path)?;
    assert!(
        log.lines()
            .any(|line| !line.contains("INFO") && line.contains(expected_text)),
        "no warning contains {expected_text:?}"
    );
    Ok(())
}

/// Applies `edit` to the last file, by path, that has `extension`. Of data files, it edits the
/// largest, which holds vectors.
async fn check_file_damage(
    extension: &str,
    expected_text: &str,
    edit: fn(&mut Vec<u8>),
) -> Result<()> {
    let (mut fixture, record) = start_with_history().await?;
    fixture.cluster.nodes[DAMAGED_NODE].kill()?;
    let mut files = fixture.list_files(DAMAGED_NODE, extension);
    if extension == "data" {
        files.sort();
    }
    edit_file(&files.last().unwrap().1, edit)?;
    check_repair(fixture, record, expected_text).await
}

fn edit_file(path: &Path, edit: fn(&mut Vec<u8>)) -> Result<()> {
    let mut contents = fs::read(path)?;
    edit(&mut contents);
    Ok(fs::write(path, contents)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_dropped_by_the_disk_are_restored() -> Result<()> {
    let (mut fixture, mut record) = start_with_history().await?;
    fixture.cluster.nodes[DAMAGED_NODE].kill()?;
    let copy = fixture.cluster.nodes[DAMAGED_NODE].copy_disk()?;
    fixture.start_stopped_nodes().await?;
    record.upsert_items(200..300, 1).await?;
    record.check_replicas(&fixture).await?;
    fixture.save_snapshots(DAMAGED_NODE).await?;
    fixture.cluster.nodes[DAMAGED_NODE].kill()?;
    fixture.cluster.nodes[DAMAGED_NODE].restore_disk(&copy)?;
    check_repair(fixture, record, "log").await
}

#[tokio::test(flavor = "multi_thread")]
async fn truncated_log_is_repaired() -> Result<()> {
    check_file_damage("raftlog", "log", |contents| {
        // The file ends with preallocated zeros.
        let length = contents.iter().rposition(|&byte| byte != 0).unwrap();
        contents.truncate(length.saturating_sub(100_000));
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn zeroed_log_header_is_repaired() -> Result<()> {
    check_file_damage("raftlog", "log", |contents| contents[..64].fill(0)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn zeroed_segment_header_is_repaired() -> Result<()> {
    check_file_damage("data", "damage", |contents| contents[..64].fill(0)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn flipped_byte_in_a_snapshot_is_repaired() -> Result<()> {
    check_file_damage("data", "damage", |contents| contents[300_000] ^= 0xff).await
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_manifest_is_repaired() -> Result<()> {
    check_file_damage("manifest", "manifest", Vec::clear).await
}

#[tokio::test(flavor = "multi_thread")]
async fn crash_during_a_snapshot_loses_nothing() -> Result<()> {
    let (mut fixture, mut record) = start_with_history().await?;
    record.upsert_items(200..300, 1).await?;
    let save = fixture.suspend_snapshot(DAMAGED_NODE).await?;
    fixture.cluster.nodes[DAMAGED_NODE].kill()?;
    assert!(save.await?.is_err());
    fixture.preloads[DAMAGED_NODE].clear_breakpoint();
    fixture.start_stopped_nodes().await?;
    record.check_replicas(&fixture).await
}
