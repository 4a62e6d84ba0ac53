//! A restore omits exactly the tenants that have been deleted or emptied since its backup.

use raftvec_api::write_request::Operation;
use raftvec_api::{DeleteTenant, ItemId};

use super::*;

impl Fixture {
    /// Returns the id of the new backup.
    async fn create_backup(&self) -> Result<String> {
        self.run_command("backup passages").await?;
        let path = self.list_files("backup").pop().unwrap();
        Ok(path.file_stem().unwrap().display().to_string())
    }

    async fn move_tenant(&self, name: &str, shards: &str) -> Result<()> {
        let command = format!("reshard move passages --tenant {name} --shards {shards}");
        self.run_client_command(&command).await.map(drop)
    }

    /// Restores the backup `id` as `collection`, and lists the tenants that have items.
    async fn restore_tenants(&self, id: &str, collection: &str) -> Result<Vec<String>> {
        let command =
            format!("restore --backup-id {id} --collection {collection} --omit-deleted-tenants");
        self.run_command(&command).await?;
        let mut tenants = read_contents(&self.open_session(collection)?)
            .await?
            .0
            .tenants;
        tenants.retain(|tenant| tenant.item_count > 0);
        Ok(tenants.into_iter().map(|tenant| tenant.name).collect())
    }
}

/// Returns an id that is on the shard at `index` in a layout of two.
fn find_id(index: u32, first_id: u64) -> u64 {
    let get_index = |id: u64| raftvec_api::sharding::get_item_shard(&id.into(), &[0, 1]);
    (first_id..).find(|&id| get_index(id) == index).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_tenants_are_omitted_despite_new_items_and_moves_and_live_ones_are_not()
-> Result<()> {
    let fixture = Fixture::start(2).await?;
    let session = fixture.open_session("passages")?;
    let upsert_one = async |name: &str, id: u64| {
        session
            .with_tenant(name)
            .upsert(create_items(id..id + 1))
            .await
    };
    let all_ids = || Vec::from_iter((0..10).map(ItemId::from));
    (session.with_tenant("large").upsert(create_items(0..2_000))).await?;
    for name in ["filtered", "listed", "moved", "refilled"] {
        session
            .with_tenant(name)
            .upsert(create_items(0..10))
            .await?;
    }
    let (first_id, second_id) = (find_id(0, 0), find_id(1, 100));
    for name in ["split-deleted", "split-live"] {
        session.with_tenant(name).declare_tenant_shards(2).await?;
        upsert_one(name, first_id).await?;
    }
    // An erasure before the backup does not count, also after a move.
    session.with_tenant("refilled").delete(all_ids()).await?;
    upsert_one("refilled", 50).await?;
    fixture.move_tenant("moved", "0,1").await?;
    let id = fixture.create_backup().await?;

    session.with_tenant("listed").delete(all_ids()).await?;
    for name in ["filtered", "moved"] {
        (session
            .with_tenant(name)
            .delete_by_filter(Filter::match_any("number", 0..10_i64)))
        .await?;
    }
    session.with_tenant("split-deleted").delete_tenant().await?;
    for name in ["filtered", "listed", "moved", "split-deleted", "split-live"] {
        upsert_one(name, second_id).await?;
    }
    (session
        .with_tenant("split-live")
        .delete(vec![first_id.into()]))
    .await?;
    for (name, shards) in [("moved", "1"), ("moved", "0"), ("refilled", "1,0")] {
        fixture.move_tenant(name, shards).await?;
    }
    let expected_names = ["large", "refilled", "split-live"];
    // Only the collection knows of these erasures, and then only a renamed backup.
    assert_eq!(fixture.restore_tenants(&id, "a").await?, expected_names);
    let newer_id = fixture.create_backup().await?;
    fixture
        .cluster
        .connect()?
        .delete_collection("passages")
        .await?;
    let mut path = fixture.directory.path().join(format!("{newer_id}.backup"));
    for (collection, label) in [("b", format!("{newer_id}-label")), ("c", "undated".into())] {
        let new_path = path.with_file_name(format!("{label}.backup"));
        fs::rename(std::mem::replace(&mut path, new_path.clone()), new_path)?;
        assert_eq!(
            fixture.restore_tenants(&id, collection).await?,
            expected_names
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn omitted_shard_key_refuses_late_writes_on_all_its_shards() -> Result<()> {
    let fixture = Fixture::start(2).await?;
    let session = fixture.open_session("passages")?;
    session
        .with_tenant("split")
        .declare_tenant_shards(2)
        .await?;
    let ids = [find_id(0, 0), find_id(1, 0)];
    for name in ["emptied", "single", "split"] {
        (session
            .with_tenant(name)
            .upsert(create_items(ids[0]..ids[0] + 1)))
        .await?;
    }
    let backup_id = fixture.create_backup().await?;
    session.with_tenant("emptied").delete_tenant().await?;
    let deletion = Operation::DeleteTenant(DeleteTenant {
        prevents_revival: true,
        ..DeleteTenant::default()
    });
    for name in ["single", "split"] {
        session
            .with_tenant(name)
            .write(deletion.clone(), None)
            .await?;
    }
    for collection in ["from-collection", "from-backup"] {
        assert!(
            fixture
                .restore_tenants(&backup_id, collection)
                .await?
                .is_empty()
        );
        let restored = fixture.open_session(collection)?;
        for (name, id) in [("single", ids[0]), ("split", ids[0]), ("split", ids[1])] {
            let result = restored
                .with_tenant(name)
                .upsert(create_items(id..id + 1))
                .await;
            assert_eq!(
                result.unwrap_err().code(),
                ErrorCode::NotFound,
                "{collection} {name}"
            );
        }
        restored.with_tenant("split").create_tenant().await?;
        for name in ["emptied", "split"] {
            restored
                .with_tenant(name)
                .upsert(create_items(0..10))
                .await?;
        }
        if collection == "from-collection" {
            fixture.create_backup().await?;
            fixture
                .cluster
                .connect()?
                .delete_collection("passages")
                .await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn list_fails_if_its_marker_ends_between_two_pages() -> Result<()> {
    const ITEM_COUNT: u64 = 40_000;
    let fixture = Fixture::start(2).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.declare_tenant_shards(2).await?;
    tenant.upsert(create_items(0..ITEM_COUNT)).await?;
    fixture.run_command("backup passages").await?;
    fixture.run_command("restore --collection before").await?;
    tenant.delete_tenant().await?;
    let path = fixture.directory.path().join("list.jsonl");
    let command = format!(
        "restore-items passages --from before --tenant acme --list {}",
        path.display()
    );
    // Each of these ends the marker, and the list has 20 pages.
    let has_ended = std::sync::atomic::AtomicBool::new(false);
    let delete_repeatedly = async {
        while !has_ended.load(Ordering::Relaxed) {
            (tenant.delete_by_filter(Filter::match_any("number", [-1_i64]))).await?;
        }
        anyhow::Ok(())
    };
    let list_items = async {
        let result = fixture.run_client_command(&command).await;
        has_ended.store(true, Ordering::Relaxed);
        Ok(result.unwrap_err())
    };
    let (error, ()) = tokio::try_join!(list_items, delete_repeatedly)?;
    assert!(
        error
            .to_string()
            .contains("list and mark its absent ids again"),
        "{error}"
    );
    assert!(!path.exists());
    fixture.run_client_command(&command).await?;
    (fixture.run_client_command(&(command.replace("--list", "--only") + " --undelete"))).await?;
    // The session's token does not cover the command's writes.
    tenant.invalidate_token();
    assert_eq!(tenant.count(None).await?, ITEM_COUNT);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_accept_an_alias() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..10)).await?;
    let changes = vec![raftvec_api::AliasChange {
        alias: "current".into(),
        kind: Some(raftvec_api::alias_change::Kind::Collection(
            "passages".into(),
        )),
    }];
    let request = raftvec_api::UpdateAliasesRequest { changes };
    fixture.cluster.connect()?.update_aliases(request).await?;
    fixture.run_command("backup current").await?;
    fixture.run_command("restore --collection before").await?;
    let path = fixture.directory.path().join("items.jsonl");
    fixture
        .run_client_command(&format!("export current {}", path.display()))
        .await?;
    tenant.delete(vec![1.into()]).await?;
    for command in [
        "restore-items current --from before --tenant acme --undelete",
        "reshard status current",
        "quarantine list current",
        &format!("import current {}", path.display()),
    ] {
        fixture.run_client_command(command).await?;
        tenant.invalidate_token();
        assert_eq!(tenant.count(None).await?, 10);
    }
    let command = "restore-items current --from passages --tenant acme";
    let error = fixture.run_client_command(command).await.unwrap_err();
    assert!(
        error.to_string().contains("the collection to change"),
        "{error}"
    );
    Ok(())
}
