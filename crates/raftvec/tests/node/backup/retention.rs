//! A backup run removes only the files that raftvec wrote and that no kept backup lists.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn file_that_an_earlier_release_quarantined_is_kept_and_restored() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    let tenant = session.with_tenant("acme");
    tenant.upsert(create_items(0..20)).await?;
    let expected_contents = read_contents(&session).await?;
    fixture.run_command("backup passages").await?;
    let record_path = fixture.list_files("backup").remove(0);
    let item_path = fixture.find_data_file(b"RVECITEM");
    fs::rename(&item_path, item_path.with_extension("partial"))?;

    // The next backup is of a new collection, so it cannot copy that file again.
    let fixture = Fixture {
        cluster: Fixture::start(1).await?.cluster,
        ..fixture
    };
    fixture.run_command("backup passages").await?;
    let id = record_path.file_stem().unwrap().display();
    fixture
        .run_command(&format!(
            "restore --collection copy --backup-id {id} --revive-all-tenants"
        ))
        .await?;
    assert!(read_contents(&fixture.open_session("copy")?).await? == expected_contents);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_ignores_the_backup_files_of_other_programs() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let paths = ["2020-01-01-postgres.backup", "postgres.backup"]
        .map(|name| fixture.directory.path().join(name));
    for path in &paths {
        fs::write(path, "PGDMP")?;
        fixture.run_command("backup --keep 1 passages").await?;
        assert!(path.exists(), "{path:?}");
    }
    assert_eq!(fixture.list_files("backup").len(), 3);
    fixture.run_command("restore --collection copy").await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_spares_a_renamed_backup() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..20)).await?;
    fixture.run_command("backup passages").await?;
    let path = fixture.list_files("backup").remove(0);
    fs::rename(&path, path.with_file_name("2020-renamed.backup"))?;
    tenant.upsert(create_items(0..500)).await?;
    fixture.run_command("backup --keep 1 passages").await?;
    fixture
        .run_command("restore --collection copy --backup-id 2020-renamed")
        .await?;
    assert_eq!(
        read_contents(&fixture.open_session("copy")?).await?.1.len(),
        20
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_never_skips_a_renamed_backup_that_is_the_newest() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    for id in 0..2 {
        tenant.upsert(create_items(id..id + 1)).await?;
        fixture.run_command("backup passages").await?;
    }
    let paths = fixture.list_files("backup");
    let label = format!(
        "{}-before-migration",
        paths[1].file_stem().unwrap().display()
    );
    let labeled_path = paths[1].with_file_name(format!("{label}.backup"));
    let undated_path = paths[1].with_file_name("undated.backup");
    fs::rename(&paths[1], &undated_path)?;
    let command = fixture.complete_command("restore --collection copy");
    assert_command_fails(&command, r#"backup "undated" may be newer"#).await;

    fs::rename(&undated_path, labeled_path)?;
    fs::rename(&paths[0], undated_path)?;
    let output = run_command(&command).await?;
    assert!(output.contains(&label), "{output}");
    assert_eq!(
        read_contents(&fixture.open_session("copy")?).await?.1.len(),
        2
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_does_not_resume_another_backup_with_the_same_label() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let session = fixture.open_session("passages")?.with_tenant("acme");
    let command = fixture.complete_command("restore --backup-id weekly --collection copy");
    for is_first in [true, false] {
        session.upsert(create_items(0..500)).await?;
        fixture.run_command("backup passages").await?;
        let record_path = &fixture.list_files("backup")[0];
        fs::rename(record_path, record_path.with_file_name("weekly.backup"))?;
        if is_first {
            let segment_path = fixture.find_data_file(b"RVECVECT");
            flip_bit(&segment_path)?;
            assert_command_fails(&command, "the backup is damaged").await;
            flip_bit(&segment_path)?;
        }
    }
    assert_command_fails(&command, "has an unfinished restore").await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_record_neither_stops_later_backups_nor_counts_as_kept() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    for item_count in [10, 500] {
        tenant.upsert(create_items(0..item_count)).await?;
        fixture.run_command("backup passages").await?;
    }
    let paths = fixture.list_files("backup");
    flip_bit(&paths[1])?;
    tenant.upsert(create_items(0..1_000)).await?;
    fixture.run_command("backup --keep 2 passages").await?;
    assert_eq!(fixture.list_files("backup")[..2], paths);

    // The data files of the damaged record remain, so an intact copy of it can be restored.
    flip_bit(&paths[1])?;
    let id = paths[1].file_stem().unwrap().display();
    fixture
        .run_command(&format!("restore --collection copy --backup-id {id}"))
        .await?;
    let (_, items) = read_contents(&fixture.open_session("copy")?).await?;
    assert_eq!(items.len(), 500);

    flip_bit(&paths[1])?;
    fixture.run_command("backup --keep 2 passages").await?;
    assert!(paths.iter().all(|path| !path.exists()));
    assert_eq!(fixture.list_files("backup").len(), 2);
    Ok(())
}
