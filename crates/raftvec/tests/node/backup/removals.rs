//! Nothing removes a backup that is still needed.

use std::sync::{Arc, Mutex};

use anyhow::Context;
use axum::http::{Method, StatusCode};
use axum::response::IntoResponse;
use futures::FutureExt;
use jiff::{SignedDuration, Timestamp};
use raftvec_api::ConfigureBackupRequest;
use tokio::sync::watch;

use super::bucket::{BucketFixture, URL, start_cluster_with_environment};
use super::s3_proxy::{ProxiedRequest, S3Proxy};
use super::*;

impl BucketFixture {
    /// Copies the newest record to the id of `time`, and returns the new key.
    pub async fn copy_newest_record(&self, time: Timestamp) -> Result<String> {
        let key = self.list_keys(".backup").await?.pop().unwrap();
        let new_key = format!("passages/{}.backup", time.strftime("%Y%m%dT%H%M%S%.3fZ"));
        let record = self.server.read_object(&key).await?;
        self.server.write_object(&new_key, record).await?;
        Ok(new_key)
    }

    pub async fn find_catalog_leader_index(&self) -> Result<usize> {
        let status = self.get_status().await?;
        let mut nodes = status.nodes.iter().flat_map(|node| &node.node);
        let leader = nodes.find(|node| Some(node.id) == status.catalog_leader_node_id);
        let leader = leader.context("the catalog has no leader")?;
        let mut nodes = self.cluster.nodes.iter();
        Ok(nodes.position(|node| node.name == leader.name).unwrap())
    }

    async fn wait_for_records(&self, is_expected: impl Fn(&[String]) -> bool) -> Result<()> {
        let check_records = async || {
            let keys = self.list_keys(".backup").await?;
            ensure!(is_expected(&keys), "{keys:?}");
            Ok(())
        };
        wait_until(TIMEOUT, check_records).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_start_keeps_the_omitted_options() -> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    fixture.start_backup(604_800).await?;
    fixture.wait_for_point().await?;
    let old_time = Timestamp::now() - SignedDuration::from_hours(72);
    let old_key = fixture.copy_newest_record(old_time).await?;
    let command = format!("continuous-backup start passages {URL}");
    for (option, expected_text) in [
        ("--interval-s 2", "every 2 s, with a retention of 604800 s"),
        (
            "--retention-s 600000",
            "every 2 s, with a retention of 600000 s",
        ),
    ] {
        let output = fixture.run_command(&format!("{command} {option}")).await?;
        assert!(output.contains(expected_text), "{output}");
    }

    // A command that has read an outdated status sends this.
    let backup = fixture.wait_for_backup(|_| true).await?;
    let mut request = ConfigureBackupRequest {
        policy: backup.policy,
        keeps_retention: true,
        ..ConfigureBackupRequest::default()
    };
    request.policy.as_mut().unwrap().retention_s = 60;
    let response = fixture.cluster.connect()?.configure_backup(request).await?;
    assert_eq!(response.policy.unwrap().retention_s, 600_000);

    (fixture.run_command(&format!("continuous-backup stop {URL}"))).await?;
    for node in &fixture.cluster.nodes {
        let check_policy_end = async || {
            let url = format!("http://{}/raftvec/cluster", node.http_address);
            let status = raftvec_harness::build_http_client()?
                .get(url)
                .send()
                .await?
                .text()
                .await?;
            ensure!(!status.contains(URL), "{status}");
            Ok(())
        };
        wait_until(TIMEOUT, check_policy_end).await?;
    }
    (fixture.assert_command_fails(&command, "would remove 1 recovery points")).await;
    assert!(fixture.list_keys(".backup").await?.contains(&old_key));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn catalog_leader_without_a_majority_removes_no_point() -> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    fixture.start_backup(24).await?;
    fixture.wait_for_point().await?;
    let leader_index = wait_until(TIMEOUT, || fixture.find_catalog_leader_index()).await?;
    let leader = &fixture.cluster.nodes[leader_index];
    let followers = [1, 2].map(|offset| &fixture.cluster.nodes[(leader_index + offset) % 3]);
    followers.iter().try_for_each(|node| node.pause())?;
    let old_time = Timestamp::now() - SignedDuration::from_hours(1);
    let old_key = fixture.copy_newest_record(old_time).await?;
    let check_expiry_end = async || {
        let backups = leader.get_status().await?.backups;
        let has_ended = backups.iter().all(|backup| !backup.expiry_error.is_empty());
        let exists = fixture.list_keys(".backup").await?.contains(&old_key);
        ensure!(has_ended || !exists, "{backups:?}");
        Ok(exists)
    };
    assert!(wait_until(TIMEOUT, check_expiry_end).await?);
    followers.iter().try_for_each(|node| node.resume())?;
    (fixture.wait_for_records(|keys| !keys.contains(&old_key))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn last_point_stays_while_another_cluster_restores_it_or_waits_to_resume() -> Result<()> {
    let mut source = BucketFixture::start(1).await?;
    let session = source.open_session("passages")?;
    (session.with_tenant("acme").upsert(create_items(0..100))).await?;
    let expected_contents = read_contents(&session).await?;
    source.start_backup(3_600).await?;
    source.wait_for_point().await?;
    let old_time = Timestamp::now() - SignedDuration::from_mins(10);
    let key = source.copy_newest_record(old_time).await?;

    let proxy = S3Proxy::start(&source.server).await?;
    let target_cluster = start_cluster_with_environment(proxy.environment.clone()).await?;
    let mut other_cluster = std::mem::replace(&mut source.cluster, target_cluster);
    // Only the nodes use the proxy, so this fails after the collection is created.
    proxy.refuse_requests(Method::GET, ".data", StatusCode::FORBIDDEN);
    let command = format!("restore {URL} --to-time {old_time}");
    source
        .assert_command_fails(&command, "the restore is unfinished")
        .await;

    std::mem::swap(&mut source.cluster, &mut other_cluster);
    source.start_backup(2).await?;
    source
        .cluster
        .connect()?
        .delete_collection("passages")
        .await?;
    source.wait_for_records(|keys| keys.len() < 2).await?;
    assert!(source.list_keys(".backup").await?.contains(&key));

    std::mem::swap(&mut source.cluster, &mut other_cluster);
    proxy.set_handler(ProxiedRequest::forward);
    source.run_command(&command).await?;
    assert!(read_contents(&source.open_session("passages")?).await? == expected_contents);
    source.wait_for_records(<[_]>::is_empty).await
}

#[tokio::test(flavor = "multi_thread")]
async fn catalog_keeps_the_point_of_a_restore_that_cannot_write_to_the_bucket() -> Result<()> {
    let (proxy, fixture) = S3Proxy::start_with_fixture().await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..100)).await?;
    fixture.start_backup(3_600).await?;
    fixture.wait_for_point().await?;
    let old_time = Timestamp::now() - SignedDuration::from_mins(10);
    let key = fixture.copy_newest_record(old_time).await?;
    let later_time = old_time + SignedDuration::from_mins(5);
    let later_key = fixture.copy_newest_record(later_time).await?;

    let command_proxy = S3Proxy::start(&fixture.server).await?;
    command_proxy.refuse_requests(Method::PUT, "", StatusCode::FORBIDDEN);
    proxy.refuse_requests(Method::GET, ".data", StatusCode::FORBIDDEN);
    let command =
        format!("restore {URL} --to-time {old_time} --collection copy --revive-all-tenants");
    let run_restore = || fixture.run_with_environment(&command, command_proxy.environment.clone());
    let error = run_restore().await.unwrap_err().to_string();
    assert!(
        error.contains("cannot claim") && error.contains("is unfinished"),
        "{error}"
    );

    proxy.set_handler(ProxiedRequest::forward);
    tenant.upsert(create_items(0..200)).await?;
    fixture.start_backup(2).await?;
    (fixture.wait_for_records(|keys| !keys.contains(&later_key))).await?;
    assert!(fixture.list_keys(".backup").await?.contains(&key));
    run_restore().await?;
    assert_eq!(
        read_contents(&fixture.open_session("copy")?).await?.1.len(),
        100
    );
    (fixture.wait_for_records(|keys| !keys.contains(&key))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn record_that_arrives_after_its_command_has_failed_has_its_files() -> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..100)).await?;
    let proxy = S3Proxy::start(&fixture.server).await?;
    let delayed_request = Arc::new(Mutex::new(None));
    let slot = delayed_request.clone();
    proxy.set_handler(move |request| {
        if !request.matches(Method::PUT, ".backup") {
            return request.forward().boxed();
        }
        // The retry is refused, which says nothing about the first attempt.
        let status = match slot.lock().unwrap().replace(request) {
            None => StatusCode::GATEWAY_TIMEOUT,
            Some(_) => StatusCode::FORBIDDEN,
        };
        std::future::ready(status.into_response()).boxed()
    });
    let command = format!("backup passages {URL}");
    let result = fixture
        .run_with_environment(&command, proxy.environment.clone())
        .await;
    assert!(result.unwrap_err().to_string().contains("403"));

    // The removal spares a file from the same second as the newest record, so this one shows it.
    let unlisted_file = raftvec_snapshot::FileRef::compute(&[b"unlisted"]);
    let name = raftvec_snapshot::format_data_file_name(unlisted_file);
    let unlisted_key = format!("passages/shard-0/{name}");
    fixture.server.write_object(&unlisted_key, vec![0]).await?;
    let repeat_backup = async || {
        tenant.upsert(create_items(0..200)).await?;
        fixture.run_command(&command).await?;
        let keys = fixture.list_keys(".data").await?;
        ensure!(!keys.contains(&unlisted_key), "{keys:?}");
        Ok(())
    };
    wait_until(TIMEOUT, repeat_backup).await?;
    let request = delayed_request.lock().unwrap().take().unwrap();
    assert!(request.forward().await.status().is_success());
    let key = fixture.list_keys(".backup").await?.remove(0);
    let id = &key["passages/".len()..key.len() - ".backup".len()];
    (fixture.run_command(&format!("restore {URL} --backup-id {id} --collection copy"))).await?;
    assert_eq!(
        read_contents(&fixture.open_session("copy")?).await?.1.len(),
        100
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn point_stays_while_a_restore_reads_its_state_files() -> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..100)).await?;
    fixture.start_backup(3_600).await?;
    let time = fixture.wait_for_point().await?;
    fixture.wait_for_point().await?;
    let proxy = S3Proxy::start(&fixture.server).await?;
    let (is_reading, is_released) = (watch::Sender::new(false), watch::Sender::new(false));
    let signals = (is_reading.clone(), is_released.subscribe());
    proxy.set_handler(move |request| {
        let (is_reading, mut is_released) = signals.clone();
        async move {
            if request.matches(Method::GET, ".data") {
                is_reading.send_replace(true);
                _ = is_released.wait_for(|&value| value).await;
            }
            request.forward().await
        }
    });
    let expire_points = async {
        is_reading.subscribe().wait_for(|&value| value).await?;
        fixture.start_backup(2).await?;
        fixture
            .cluster
            .connect()?
            .delete_collection("passages")
            .await?;
        fixture.wait_for_records(|keys| keys.len() < 2).await?;
        is_released.send_replace(true);
        Ok(())
    };
    let command = format!("restore {URL} --to-time {time} --collection copy --revive-all-tenants");
    tokio::try_join!(
        fixture.run_with_environment(&command, proxy.environment.clone()),
        expire_points
    )?;
    assert_eq!(
        read_contents(&fixture.open_session("copy")?).await?.1.len(),
        100
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn clusters_that_share_a_directory_neither_remove_nor_restore_each_others_backups()
-> Result<()> {
    let (first, second) = (Fixture::start(1).await?, Fixture::start(1).await?);
    let directory = first.directory.path().display().to_string();
    let backup_command = format!("backup --keep 1 passages {directory}");
    for (fixture, item_count) in [(&first, 10), (&second, 20), (&second, 30)] {
        let tenant = fixture.open_session("passages")?.with_tenant("acme");
        tenant.upsert(create_items(0..item_count)).await?;
        fixture.run_client_command(&backup_command).await?;
    }
    let paths = first.list_files("backup");
    assert_eq!(paths.len(), 2);
    let command = first.complete_command("restore --collection copy");
    assert_command_fails(&command, "several clusters add backups").await;
    let id = paths[0].file_stem().unwrap().display();
    run_command(&format!("{command} --backup-id {id}")).await?;
    assert_eq!(
        read_contents(&first.open_session("copy")?).await?.1.len(),
        10
    );

    // A recreated collection continues the backups of its cluster.
    let client = second.cluster.connect()?;
    client.delete_collection("passages").await?;
    (client.create_collection(create_collection_spec(1, "v1"))).await?;
    second.run_client_command(&backup_command).await?;
    assert!(paths[0].exists() && !paths[1].exists());
    Ok(())
}
