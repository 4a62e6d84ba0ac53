//! The times of recovery points, and the resources of their jobs.

use jiff::{SignedDuration, Timestamp};
use raftvec_harness::build_http_client;

use super::bucket::{BucketFixture, URL};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn point_has_exactly_the_writes_before_its_id() -> Result<()> {
    const POINT_COUNT: usize = 12;
    // One scroll of `read_contents` returns them all.
    const MAX_ITEM_COUNT: u64 = 90_000;
    const WRITER_COUNT: u64 = 6;
    let fixture = BucketFixture::start(1).await?;
    fixture.start_backup(3_600).await?;
    fixture.wait_for_point().await?;
    let first_count = fixture.list_keys(".backup").await?.len();
    let (next_id, intervals) = (AtomicU64::new(0), std::sync::Mutex::new(Vec::new()));
    let is_finished = std::sync::atomic::AtomicBool::new(false);
    let write_items = async |_| {
        let tenant = fixture.open_session("passages")?.with_tenant("acme");
        while !is_finished.load(Ordering::Relaxed)
            && next_id.load(Ordering::Relaxed) < MAX_ITEM_COUNT
        {
            let (id, start) = (next_id.fetch_add(1, Ordering::Relaxed), Timestamp::now());
            tenant.upsert(create_items(id..id + 1)).await?;
            intervals
                .lock()
                .unwrap()
                .push((id, start, Timestamp::now()));
        }
        anyhow::Ok(())
    };
    let wait_for_points = async {
        let mut time = fixture.wait_for_point().await?;
        let mut times = vec![time];
        while fixture.list_keys(".backup").await?.len() < first_count + POINT_COUNT {
            let is_later = |backup: &raftvec_api::ContinuousBackup| {
                backup.newest_point_time_ms > time.as_millisecond() as u64
            };
            let time_ms = fixture
                .wait_for_backup(is_later)
                .await?
                .newest_point_time_ms;
            time = Timestamp::from_millisecond(time_ms as i64)?;
            times.push(time);
        }
        is_finished.store(true, Ordering::Relaxed);
        Ok(times)
    };
    let writers = futures::future::try_join_all((0..WRITER_COUNT).map(&write_items));
    let (times, _) = tokio::try_join!(wait_for_points, writers)?;
    (fixture.run_command(&format!("continuous-backup stop {URL}"))).await?;
    let intervals = intervals.into_inner()?;
    for (index, time) in times.into_iter().enumerate() {
        let options = "--replication-factor 1 --revive-all-tenants";
        let command = format!("restore {URL} --to-time {time} --collection c{index} {options}");
        fixture.run_command(&command).await?;
        let (_, items) = read_contents(&fixture.open_session(&format!("c{index}"))?).await?;
        let ids = std::collections::HashSet::<_>::from_iter(items.into_iter().map(|item| item.id));
        for &(id, start, end) in &intervals {
            let is_stored = ids.contains(&Some(id.into()));
            let is_possible = if is_stored {
                start <= time
            } else {
                end >= time
            };
            assert!(
                is_possible,
                "time={time} start={start} end={end} is_stored={is_stored}"
            );
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn age_grows_while_a_point_from_the_future_blocks_the_backup() -> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    fixture.start_backup(3_600).await?;
    fixture.wait_for_point().await?;
    (fixture.copy_newest_record(Timestamp::now() + SignedDuration::from_mins(10))).await?;
    // The new job lists the prefix.
    fixture.start_backup(3_601).await?;
    (fixture.wait_for_backup(|backup| backup.point_error.contains("later than the current time")))
        .await?;
    let check_age = async || {
        let leader = &fixture.cluster.nodes[fixture.find_catalog_leader_index().await?];
        let url = format!("http://{}/metrics", leader.http_address);
        let metrics = build_http_client()?.get(url).send().await?.text().await?;
        let mut lines = metrics.lines();
        let line = lines.find(|line| line.starts_with("raftvec_backup_age_seconds{"));
        let age_s: f64 = line
            .and_then(|line| line.rsplit(' ').next())
            .unwrap_or("0")
            .parse()?;
        ensure!(age_s > 3.0, "age_s={age_s}");
        Ok(())
    };
    wait_until(TIMEOUT, check_age).await
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_number_of_policies_shares_two_threads_on_a_small_node() -> Result<()> {
    const POLICY_COUNT: usize = 64;
    const LIMIT_MIB: u64 = 256;
    let server = raftvec_harness::LocalS3::start().await?;
    let mut options = ClusterOptions::new(BINARY, 1);
    options
        .arguments
        .push(format!("--memory-limit-mib={LIMIT_MIB}"));
    let mut cluster = LocalCluster::create(options)?;
    cluster.nodes[0].environment = server.list_environment()?;
    crate::assign_two_cores(&mut cluster)?;
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let fixture = BucketFixture { cluster, server };
    let client = fixture.cluster.connect()?;
    for index in 0..POLICY_COUNT {
        let spec = CollectionSpec {
            name: format!("c{index}"),
            ..create_collection_spec(1, "v1")
        };
        client.create_collection(spec).await?;
        (fixture.run_command(&format!("continuous-backup start c{index} {URL}{index}"))).await?;
    }
    let check_points = async || {
        let backups = fixture.get_status().await?.backups;
        ensure!(
            backups.iter().all(|backup| backup.newest_point_time_ms > 0),
            "{backups:?}"
        );
        Ok(())
    };
    wait_until(TIMEOUT, check_points).await?;
    let tenant = fixture.open_session("c0")?.with_tenant("acme");
    tenant.upsert(create_items(0..10)).await?;
    let pid = fixture.cluster.nodes[0].get_pid().unwrap();
    let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    let names = threads.flat_map(|thread| fs::read_to_string(thread.path().join("comm")));
    let job_names = names.filter(|name| ["backup", "backup-expiry"].contains(&name.trim()));
    assert_eq!(job_names.count(), 2);
    Ok(())
}
