//! Recovery points that the cluster adds to a bucket by itself.

use jiff::Timestamp;
use raftvec_api::{ClusterStatus, ContinuousBackup};
use raftvec_harness::{LocalS3, build_http_client};

use super::bucket::{BucketFixture, OWNER_KEY, URL};
use super::*;

impl BucketFixture {
    pub async fn start_backup(&self, retention_s: u64) -> Result<()> {
        let options = format!("--interval-s 1 --retention-s {retention_s}");
        self.run_command(&format!("continuous-backup start passages {URL} {options}"))
            .await
            .map(drop)
    }

    pub async fn get_status(&self) -> Result<ClusterStatus> {
        Ok(self.cluster.connect()?.get_cluster_status().await?)
    }

    pub async fn wait_for_backup(
        &self,
        is_expected: impl Fn(&ContinuousBackup) -> bool,
    ) -> Result<ContinuousBackup> {
        let check_backup = async || {
            let backups = self.get_status().await?.backups;
            ensure!(backups.first().is_some_and(&is_expected), "{backups:?}");
            Ok(backups[0].clone())
        };
        wait_until(TIMEOUT, check_backup).await
    }

    /// Returns the time of a point whose capture began after the call.
    pub async fn wait_for_point(&self) -> Result<Timestamp> {
        let mut time_ms = Timestamp::now().as_millisecond() as u64;
        for _ in 0..2 {
            let backup = self
                .wait_for_backup(|backup| backup.newest_point_time_ms > time_ms)
                .await?;
            time_ms = backup.newest_point_time_ms;
        }
        Ok(Timestamp::from_millisecond(time_ms as i64)?)
    }

    async fn list_tenants(&self, collection: &str) -> Result<Vec<String>> {
        let mut tenants = read_contents(&self.open_session(collection)?)
            .await?
            .0
            .tenants;
        tenants.retain(|tenant| tenant.item_count > 0);
        Ok(tenants.into_iter().map(|tenant| tenant.name).collect())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn points_continue_after_failures_and_a_new_cluster_restores_each_time() -> Result<()> {
    let mut fixture = BucketFixture::start(2).await?;
    let session = fixture.open_session("passages")?;
    let tenant = session.with_tenant("acme");
    tenant.declare_tenant_shards(2).await?;
    let start_time = Timestamp::now();
    fixture.start_backup(3_600).await?;
    let mut states = Vec::new();
    for round in 0..3 {
        let leader_id = fixture.get_status().await?.catalog_leader_node_id;
        let nodes = fixture
            .cluster
            .connect()?
            .get_topology()
            .await?
            .nodes
            .clone();
        let name = &nodes
            .iter()
            .find(|node| Some(node.id) == leader_id)
            .unwrap()
            .name;
        let index = fixture
            .cluster
            .nodes
            .iter()
            .position(|node| node.name == *name)
            .unwrap();
        if round == 0 {
            fixture.wait_for_point().await?;
            let url = format!(
                "http://{}/metrics",
                fixture.cluster.nodes[index].http_address
            );
            let metrics = build_http_client()?.get(url).send().await?.text().await?;
            assert!(metrics.contains(r#"raftvec_backup_age_seconds{collection="passages""#));
            assert!(metrics.contains(r#"raftvec_backup_expiry_failed{collection="passages""#));
        } else if round == 1 {
            fixture.server.kill()?;
            tenant.delete(vec![3.into()]).await?;
            fixture
                .wait_for_backup(|backup| !backup.point_error.is_empty())
                .await?;
            fixture.server.restart().await?;
        } else {
            fixture.cluster.nodes[index].kill()?;
        }
        tenant
            .upsert(create_items(round * 100..round * 100 + 100))
            .await?;
        states.push((
            fixture.wait_for_point().await?,
            read_contents(&session).await?,
        ));
    }
    fixture
        .assert_command_fails(
            &format!("backup passages {URL}"),
            "holds a continuous backup",
        )
        .await;
    for secret in [LocalS3::ACCESS_KEY_ID, LocalS3::SECRET_ACCESS_KEY] {
        for node in &fixture.cluster.nodes {
            assert!(!fs::read_to_string(&node.log_path)?.contains(secret));
        }
    }

    fixture.replace_cluster().await?;
    assert!(
        fixture
            .find_objects(LocalS3::SECRET_ACCESS_KEY)
            .await?
            .is_empty()
    );
    for (index, (time, expected_contents)) in states.iter().enumerate() {
        fixture
            .run_command(&format!(
                "restore {URL} --to-time {time} --collection c{index}"
            ))
            .await?;
        assert!(
            read_contents(&fixture.open_session(&format!("c{index}"))?).await?
                == *expected_contents
        );
    }
    for (time, text) in [
        (start_time, "no recovery point at or before"),
        (
            Timestamp::now() + Duration::from_secs(61),
            "over 60 s earlier",
        ),
    ] {
        fixture
            .assert_command_fails(&format!("restore {URL} --to-time {time}"), text)
            .await;
    }
    fixture.run_command(&format!("restore {URL}")).await?;
    let command = format!("continuous-backup start passages {URL}");
    fixture
        .assert_command_fails(&command, "continuous backup of another collection")
        .await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_point_during_moves_to_added_shards_has_each_item_once() -> Result<()> {
    // A tenant may move only this often, so the next one continues until there are enough points.
    const MAX_MOVE_COUNT: usize = 16;
    const TENANTS: [&str; 4] = ["moved", "second", "third", "fourth"];
    let fixture = BucketFixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    for tenant in TENANTS {
        let items = create_items(0..3_000);
        session.with_tenant(tenant).upsert(items).await?;
    }
    let (_, expected_items) = read_contents(&session).await?;
    fixture.start_backup(3_600).await?;
    fixture.wait_for_point().await?;
    fixture
        .run_command("reshard add-shards passages --shard-count 3")
        .await?;
    let first_count = fixture.list_keys(".backup").await?.len();
    let layouts = ["1,2", "0", "2"].into_iter().cycle().take(MAX_MOVE_COUNT);
    for (tenant, shards) in TENANTS
        .into_iter()
        .flat_map(|tenant| layouts.clone().map(move |shards| (tenant, shards)))
    {
        fixture
            .run_command(&format!(
                "reshard move passages --tenant {tenant} --shards {shards}"
            ))
            .await?;
        if fixture.list_keys(".backup").await?.len() >= first_count + 4 {
            break;
        }
    }
    fixture
        .run_command(&format!("continuous-backup stop {URL}"))
        .await?;
    for key in &fixture.list_keys(".backup").await?[first_count - 1..first_count + 4] {
        let id = key
            .trim_start_matches("passages/")
            .trim_end_matches(".backup");
        fixture
            .run_command(&format!("restore {URL} --backup-id {id} --collection copy"))
            .await?;
        assert!(
            read_contents(&fixture.open_session("copy")?).await?.1 == expected_items,
            "{id}"
        );
        fixture.cluster.connect()?.delete_collection("copy").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn purged_tenant_and_deleted_collection_leave_the_bucket() -> Result<()> {
    const SECRET: &str = "text-of-the-deleted-tenant";
    let fixture = BucketFixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    let mut items = create_items(0..50);
    session.with_tenant("kept").upsert(items.clone()).await?;
    items[0].payload = format!(r#"{{"text":"{SECRET}"}}"#).into();
    session.with_tenant("deleted").upsert(items).await?;
    fixture.start_backup(3_600).await?;
    fixture.wait_for_point().await?;
    session.with_tenant("deleted").delete_tenant().await?;
    let wait_for_purge = async |min_time_s| {
        let check_purge = async || {
            let purge = fixture.get_status().await?.purge.unwrap();
            ensure!(
                purge.is_complete && purge.backups_purged_before_time_s >= min_time_s,
                "{purge:?}"
            );
            Ok(purge)
        };
        wait_until(TIMEOUT, check_purge).await
    };
    let purge = wait_for_purge(0).await?;
    let time_s = Timestamp::now().as_second() as u64;
    assert!((time_s + 3_600..time_s + 4_000).contains(&purge.backups_expire_time_s));
    assert!(purge.backups_purged_before_time_s < time_s);
    assert!(
        !wait_until(TIMEOUT, || fixture.find_objects(SECRET))
            .await?
            .is_empty()
    );

    // A node that dies while it completes a point leaves such a claim.
    let key = wait_until(TIMEOUT, || fixture.find_objects(SECRET))
        .await?
        .remove(0);
    let file = raftvec_snapshot::parse_data_file_name(key.rsplit('/').next().unwrap());
    let claim_key = "passages/claims/00000000-0000-4000-8000-000000000000.keep";
    let write_claim = async |files: Vec<(u32, raftvec_snapshot::FileRef)>| {
        (fixture
            .server
            .write_object(claim_key, raftvec_snapshot::encode_record(1, &files)?))
        .await
    };
    write_claim(vec![(0, file.unwrap())]).await?;
    fixture.start_backup(2).await?;
    let backup = fixture
        .wait_for_backup(|backup| backup.expiry_error.contains("keeps expired files"))
        .await?;
    assert!(backup.purged_before_time_s <= time_s, "{backup:?}");
    write_claim(Vec::new()).await?;
    wait_for_purge(time_s + 1).await?;
    fixture.start_backup(3_600).await?;
    assert!(
        wait_until(TIMEOUT, || fixture.find_objects(SECRET))
            .await?
            .is_empty()
    );
    fixture.wait_for_point().await?;
    fixture
        .run_command(&format!("restore {URL} --collection copy"))
        .await?;
    assert_eq!(fixture.list_tenants("copy").await?, ["kept"]);

    fixture.start_backup(2).await?;
    fixture
        .cluster
        .connect()?
        .delete_collection("passages")
        .await?;
    wait_until(TIMEOUT, || async {
        ensure!(
            fixture.get_status().await?.backups.is_empty(),
            "the policy remains"
        );
        Ok(())
    })
    .await?;
    assert_eq!(fixture.list_keys("").await?, [claim_key]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn renamed_point_of_a_deleted_collection_keeps_the_purge_time_from_advancing() -> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    fixture.start_backup(3_600).await?;
    let time_s = fixture.wait_for_point().await?.as_second() as u64;
    let key = fixture.list_keys(".backup").await?.remove(0);
    let renamed_key = key.replace(".backup", "-kept.backup");
    let record = fixture.server.read_object(&key).await?;
    fixture.server.write_object(&renamed_key, record).await?;
    fixture.start_backup(2).await?;
    let client = fixture.cluster.connect()?;
    client.delete_collection("passages").await?;
    let check_expiry = async || {
        let keys = fixture.list_keys(".backup").await?;
        ensure!(keys == [renamed_key.clone()], "{keys:?}");
        Ok(())
    };
    wait_until(TIMEOUT, check_expiry).await?;
    // This error shows that the policy has outlived the removal of its last ordinary point.
    let owner = fixture.server.read_object(OWNER_KEY).await?;
    fixture
        .server
        .write_object(OWNER_KEY, b"other".into())
        .await?;
    fixture
        .wait_for_backup(|backup| backup.expiry_error.contains("is reserved for"))
        .await?;
    fixture.server.write_object(OWNER_KEY, owner).await?;
    fixture
        .wait_for_backup(|backup| backup.expiry_error.is_empty())
        .await?;
    let purge = fixture.get_status().await?.purge.unwrap();
    assert!(purge.backups_purged_before_time_s < time_s, "{purge:?}");

    fixture
        .server
        .write_object(&renamed_key, b"no record".into())
        .await?;
    let check_policy_end = async || {
        let backups = fixture.get_status().await?.backups;
        ensure!(backups.is_empty(), "{backups:?}");
        Ok(())
    };
    wait_until(TIMEOUT, check_policy_end).await?;
    assert_eq!(fixture.list_keys("").await?, [renamed_key]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_revives_a_deleted_tenant_only_on_request() -> Result<()> {
    let mut fixture = BucketFixture::start(2).await?;
    let session = fixture.open_session("passages")?;
    for name in ["deleted", "kept", "moved", "recreated"] {
        session
            .with_tenant(name)
            .upsert(create_items(0..50))
            .await?;
    }
    fixture
        .run_command("reshard move passages --tenant deleted --shards 0,1")
        .await?;
    fixture
        .run_command(&format!("backup passages {URL}"))
        .await?;
    let key = fixture.list_keys(".backup").await?.remove(0);
    let id = key
        .trim_start_matches("passages/")
        .trim_end_matches(".backup");
    let command = format!("restore {URL} --backup-id {id} --collection");
    session.with_tenant("deleted").delete_tenant().await?;
    // Only the live collection knows of this deletion.
    fixture
        .assert_command_fails(&format!("{command} a"), r#"starting with ["deleted"]"#)
        .await;

    session.with_tenant("recreated").delete_tenant().await?;
    session
        .with_tenant("recreated")
        .upsert(create_items(0..1))
        .await?;
    fixture
        .run_command("reshard move passages --tenant moved --shards 0,1")
        .await?;
    fixture
        .run_command(&format!("backup passages {URL}"))
        .await?;
    fixture.replace_cluster().await?;
    fixture
        .assert_command_fails(&format!("{command} a"), r#"["deleted", "recreated"]"#)
        .await;
    for (arguments, expected_names) in [
        ("a --omit-deleted-tenants", &["kept", "moved"][..]),
        (
            "b --omit-deleted-tenants --revive-tenant deleted",
            &["deleted", "kept", "moved"],
        ),
        (
            "c --revive-all-tenants",
            &["deleted", "kept", "moved", "recreated"],
        ),
    ] {
        fixture
            .run_command(&format!("{command} {arguments}"))
            .await?;
        assert_eq!(fixture.list_tenants(&arguments[..1]).await?, expected_names);
    }
    let change = raftvec_api::AliasChange {
        alias: "passages".into(),
        kind: Some(raftvec_api::alias_change::Kind::Collection("c".into())),
    };
    let request = raftvec_api::UpdateAliasesRequest {
        changes: vec![change],
    };
    fixture.cluster.connect()?.update_aliases(request).await?;
    fixture
        .open_session("c")?
        .with_tenant("kept")
        .delete_tenant()
        .await?;
    fixture
        .assert_command_fails(
            &format!("{command} d"),
            r#"["deleted", "kept", "recreated"]"#,
        )
        .await;

    let check_purge = async || {
        let status = fixture.get_status().await?;
        let mut replicas = status.nodes.iter().flat_map(|node| &node.replicas);
        ensure!(status.purge.as_ref().unwrap().is_complete, "{status:?}");
        ensure!(
            replicas.all(|replica| replica.collection != "a" || replica.purged_index > 1 << 40),
            "{status:?}"
        );
        Ok(())
    };
    wait_until(TIMEOUT, check_purge).await
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_replica_uses_the_bucket_and_recovers_although_it_is_damaged_or_absent() -> Result<()>
{
    const PAYLOAD_BYTES: u64 = 30_000;
    const ITEM_COUNT: u64 = 100;
    let mut fixture = BucketFixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    let mut items = create_items(0..ITEM_COUNT);
    for item in &mut items {
        item.payload = format!(r#"{{"text":"{}"}}"#, "x".repeat(PAYLOAD_BYTES as usize)).into();
    }
    session.with_tenant("acme").upsert(items).await?;
    fixture.start_backup(3_600).await?;
    for round in 0..3 {
        if round == 1 {
            // A new point would repair the objects.
            fixture
                .server
                .write_object(OWNER_KEY, b"other".into())
                .await?;
            fixture
                .wait_for_backup(|backup| backup.point_error.contains("is reserved for"))
                .await?;
            for key in fixture.find_objects("RVECITEM").await? {
                fixture.flip_bit(&key).await?;
            }
        } else if round == 2 {
            fixture.server.kill()?;
        }
        fixture.cluster.nodes[round].kill()?;
        fs::remove_dir_all(&fixture.cluster.nodes[round].data_directory)?;
        // Two snapshots trim the log, so that it cannot be replayed instead.
        for _ in 0..2 {
            session
                .with_tenant("small")
                .upsert(create_items(0..1))
                .await?;
            for node in fixture
                .cluster
                .nodes
                .iter()
                .filter(|node| node.get_pid().is_some())
            {
                fixture
                    .cluster
                    .connect()?
                    .save_snapshots(&node.grpc_address.to_string())
                    .await?;
            }
        }
        if round == 0 {
            fixture.wait_for_point().await?;
        }
        fixture.cluster.start_nodes()?;
        let node = &fixture.cluster.nodes[round];
        let get_replica = async || {
            let replica = node.get_status().await?.replicas.pop().unwrap_or_default();
            ensure!(
                replica.phase == "serving" && replica.may_vote,
                "{replica:?}"
            );
            Ok(replica)
        };
        let replica = wait_until(TIMEOUT, get_replica).await?;
        assert_eq!(replica.item_count, ITEM_COUNT + 1);
        let has_used_bucket = replica.transferred_bytes < ITEM_COUNT * PAYLOAD_BYTES;
        assert_eq!(has_used_bucket, round == 0, "{replica:?}");
        assert!(
            fs::read_to_string(&node.log_path)?.contains("finished fetching files from the backup")
        );
        fixture.cluster.wait_until_ready().await?;
    }
    assert_eq!(
        read_contents(&session).await?.1.len() as u64,
        ITEM_COUNT + 1
    );
    Ok(())
}

/// The runbook's procedure.
#[tokio::test(flavor = "multi_thread")]
async fn bulk_delete_is_undone_without_losing_a_later_write_or_reviving_a_later_deletion()
-> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    let open_tenant = |name| anyhow::Ok(fixture.open_session(name)?.with_tenant("acme"));
    let live = open_tenant("passages")?;
    let edit_item = |id| {
        let mut items = create_items(id..id + 1);
        items[0].payload = format!(r#"{{"number":{id},"is_private":true}}"#).into();
        items
    };
    live.upsert(create_items(0..100)).await?;
    fixture.start_backup(3_600).await?;
    live.delete(vec![0.into()]).await?;
    live.upsert(edit_item(1)).await?;
    let time = fixture.wait_for_point().await?;

    let write_before_mistake = async |session: &Session| {
        session
            .upsert([edit_item(2), create_items(100..101)].concat())
            .await?;
        session.delete(vec![3.into()]).await
    };
    let write_after_mistake = async |session: &Session| {
        session
            .upsert([edit_item(4), create_items(101..102)].concat())
            .await?;
        session.delete(vec![5.into(), 99.into()]).await
    };
    write_before_mistake(&live).await?;
    live.delete_by_filter(Filter::match_any("number", (0..50_i64).chain([100])))
        .await?;
    write_after_mistake(&live).await?;

    fixture
        .run_command(&format!(
            "restore {URL} --to-time {time} --collection before"
        ))
        .await?;
    let copy = open_tenant("before")?;
    write_before_mistake(&copy).await?;
    write_after_mistake(&copy).await?;
    let directory = tempfile::tempdir()?;
    let list = directory.path().join("list.jsonl").display().to_string();
    let command = "restore-items passages --from before --tenant acme";
    fixture
        .run_command(&format!("{command} --list {list}"))
        .await?;
    live.delete(vec![6.into()]).await?;
    fixture
        .run_command(&format!("{command} --only {list} --undelete"))
        .await?;

    let expected_items = (0..102).flat_map(|id| match id {
        0 | 3 | 5 | 6 | 99 => Vec::new(),
        1 | 2 | 4 => edit_item(id),
        _ => create_items(id..id + 1),
    });
    let summarize = |item: Item| {
        (
            item.id,
            serde_json::from_slice::<serde_json::Value>(&item.payload).unwrap(),
        )
    };
    let (_, items) = read_contents(&fixture.open_session("passages")?).await?;
    assert_eq!(
        Vec::from_iter(items.into_iter().map(summarize)),
        Vec::from_iter(expected_items.map(summarize))
    );
    Ok(())
}
