//! A restore of one tenant changes nothing unasked.

use futures::FutureExt;
use raftvec_api::IdList;
use raftvec_api::payload_edit::{Change, Selection};

use super::*;

async fn edit_item(session: &Session, id: u64, payload: &'static str) -> Result<()> {
    let selection = Selection::Ids(IdList {
        ids: vec![id.into()],
    });
    session
        .edit_payload(selection, Change::Overwrite(payload.into()))
        .await?;
    Ok(())
}

/// Returns the payloads of the ids 0 to 5. That of a deleted item is empty.
async fn read_payloads(session: &Session) -> Result<[String; 6]> {
    let mut payloads = [const { String::new() }; 6];
    let projection = Projection::new(true, false);
    for item in session
        .get((0..6).map(Into::into).collect(), projection)
        .await?
    {
        let id = item.id.unwrap().as_number().unwrap();
        payloads[id as usize] = String::from_utf8(item.payload.to_vec())?;
    }
    Ok(payloads)
}

/// Returns a tenant with the ids 0 to 5, of which the collection `before` has a copy.
async fn start_with_copy() -> Result<(Fixture, Session)> {
    let fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..6)).await?;
    fixture.run_command("backup passages").await?;
    fixture.run_command("restore --collection before").await?;
    Ok((fixture, tenant))
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_of_one_tenant_changes_only_what_its_options_select() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    let [tenant, other] = ["acme", "globex"].map(|name| session.with_tenant(name));
    tenant.upsert(create_items(0..3_000)).await?;
    other.upsert(create_items(0..10)).await?;
    let original = read_payloads(&tenant).await?;
    fixture.run_command("backup passages").await?;
    fixture.run_command("restore --collection before").await?;
    tenant.delete(vec![1.into(), 2.into()]).await?;
    other.delete(vec![1.into()]).await?;
    for id in 3..6 {
        edit_item(&tenant, id, r#"{"edit":1}"#).await?;
    }
    tenant.upsert(create_items(5_000..5_001)).await?;
    let mut expected = read_payloads(&tenant).await?;

    let command = "restore-items passages --from before --tenant acme";
    let list_path = fixture.directory.path().join("list.jsonl");
    let list = list_path.display();
    let output = fixture
        .run_client_command(&format!("{command} --list {list}"))
        .await?;
    assert!(
        output.contains("2995 unchanged, 2 deleted, 3 changed"),
        "{output}"
    );
    assert_eq!(read_payloads(&tenant).await?, expected);

    // The operator keeps the lines of ids 1, 3 and 4, and id 4 is edited during the review.
    let text = fs::read_to_string(&list_path)?;
    let lines = Vec::from_iter(text.lines());
    let (start, end) = lines[0].split_once(r#","marker":"#).unwrap();
    assert_eq!(start, r#"{"id":1,"tenant":"acme""#);
    assert_eq!(
        end.trim_start_matches(char::is_numeric),
        r#","payload":{"number":1}}"#
    );
    fs::write(&list_path, [lines[0], lines[2], lines[3]].join("\r\n"))?;
    edit_item(&tenant, 4, r#"{"edit":2}"#).await?;
    expected[4] = r#"{"edit":2}"#.into();
    for (options, restored_ids) in [
        (format!("--only {list} --undelete"), &[1][..]),
        (format!("--only {list} --overwrite"), &[3]),
        ("--overwrite".into(), &[4, 5]),
    ] {
        fixture
            .run_client_command(&format!("{command} {options}"))
            .await?;
        for &id in restored_ids {
            expected[id].clone_from(&original[id]);
        }
        assert_eq!(read_payloads(&tenant).await?, expected, "{options}");
    }
    assert_eq!(
        (tenant.count(None).await?, other.count(None).await?),
        (3_000, 9)
    );

    let export_path = fixture.directory.path().join("export.jsonl");
    let export = export_path.display();
    fixture
        .run_client_command(&format!("export before {export} --tenant acme"))
        .await?;
    edit_item(&tenant, 0, "{}").await?;
    let output = fixture
        .run_client_command(&format!("import passages {export} --insert-only"))
        .await?;
    assert!(
        output.contains("Inserted 1 items. Skipped 2999"),
        "{output}"
    );
    expected[0] = "{}".into();
    expected[2].clone_from(&original[2]);
    assert_eq!(read_payloads(&tenant).await?, expected);

    tenant.delete_tenant().await?;
    session
        .change_generation(Kind::Add(create_generation("v2")))
        .await?;
    tenant
        .change_generation(Kind::Activate("v2".into()))
        .await?;
    for (command, expected_text) in [
        (
            format!("{command} --undelete"),
            r#"nothing was changed: id 0: field vector lacks the active generation "v2""#,
        ),
        (command.replace("acme", "Acme"), "Acme"),
        (command.replace("before", "passages"), "another name"),
    ] {
        let error = fixture.run_client_command(&command).await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    }
    tenant
        .change_generation(Kind::Deactivate("v2".into()))
        .await?;
    fixture
        .run_client_command(&format!("{command} --undelete"))
        .await?;
    assert_eq!(
        (read_payloads(&tenant).await?, tenant.count(None).await?),
        (original, 3_000)
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn items_from_before_a_rename_are_compared_and_restored_with_their_vectors() -> Result<()> {
    let fixture = Fixture::start_with_generation(1, "").await?;
    let session = fixture.open_session("passages")?;
    let tenant = session.with_tenant("acme");
    let mut items = create_items(0..4);
    items
        .iter_mut()
        .for_each(|item| item.vectors[0].generation.clear());
    tenant.upsert(items.clone()).await?;
    fixture.run_command("backup passages").await?;
    fixture.run_command("restore --collection before").await?;
    session.change_generation(Kind::Rename("v1".into())).await?;
    let read_vectors = async || {
        let (_, items) = read_contents(&session).await?;
        anyhow::Ok(Vec::from_iter(items.into_iter().map(|item| item.vectors)))
    };
    let expected_vectors = read_vectors().await?;
    tenant.delete(vec![1.into()]).await?;
    items[0].id = Some(2.into());
    tenant.upsert(items[..1].to_vec()).await?;

    let command = "restore-items passages --from before --tenant acme --undelete --overwrite";
    let output = fixture.run_client_command(command).await?;
    assert!(
        output.contains("2 unchanged, 1 deleted, 1 changed"),
        "{output}"
    );
    assert_eq!(read_vectors().await?, expected_vectors);

    tenant.delete(vec![1.into()]).await?;
    let path = fixture.directory.path().join("export.jsonl");
    for command in ["export before", "import passages"] {
        fixture
            .run_client_command(&format!("{command} {}", path.display()))
            .await?;
    }
    assert_eq!(read_vectors().await?, expected_vectors);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn overwrite_skips_an_item_that_is_edited_after_its_comparison() -> Result<()> {
    let (fixture, tenant) = start_with_copy().await?;
    let mut expected = read_payloads(&tenant).await?;
    for id in 0..3 {
        edit_item(&tenant, id, r#"{"edit":1}"#).await?;
    }
    let writer = tenant.clone();
    let concurrent_writes = async move {
        edit_item(&writer, 1, r#"{"edit":2}"#).await.unwrap();
        writer.delete(vec![2.into()]).await.unwrap();
    };
    let client = fixture.connect_intercepted(connector::Interception {
        before_write: Some(concurrent_writes.boxed().shared()),
        ..Default::default()
    })?;
    let options = raftvec_bulk::ItemRestoreOptions {
        from: "before".into(),
        tenant: Some("acme".into()),
        undelete: false,
        overwrite: true,
        list: None,
        only: None,
    };
    let progress = indicatif::ProgressBar::hidden();
    let report = raftvec_bulk::restore_items(&client, "passages", &options, &progress).await?;
    (expected[1], expected[2]) = (r#"{"edit":2}"#.into(), String::new());
    // The session's token does not cover the other client's write.
    assert_eq!(
        read_payloads(&tenant.with_linearizable_reads()).await?,
        expected
    );
    assert_eq!((report.changed_count, report.overwritten_count), (3, 1));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_undelete_skips_an_item_that_was_deleted_again() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    let tenant = tenant.with_linearizable_reads();
    tenant.upsert(create_items(0..6)).await?;
    fixture.run_command("backup passages").await?;
    fixture.run_command("restore --collection before").await?;
    tenant.delete(vec![1.into(), 2.into(), 3.into()]).await?;
    let command = "restore-items passages --from before --tenant acme";
    let list_path = fixture.directory.path().join("list.jsonl");
    let list = format!("{command} --list {}", list_path.display());
    let undelete = format!("{command} --only {} --undelete", list_path.display());
    fixture.run_client_command(&list).await?;
    // The first run inserts the items 1 and 3, and finds item 2.
    tenant.upsert(create_items(2..3)).await?;
    fixture.run_client_command(&undelete).await?;
    assert_eq!(tenant.count(None).await?, 6);

    tenant.delete(vec![1.into(), 2.into()]).await?;
    fixture.run_client_command(&undelete).await?;
    assert_eq!(tenant.count(None).await?, 4);

    fs::remove_file(&list_path)?;
    fixture.run_client_command(&list).await?;
    fixture.run_client_command(&undelete).await?;
    assert_eq!(tenant.count(None).await?, 6);
    Ok(())
}

/// Starts a node at which the ids 0 to 5 of `acme` are deleted and listed. Returns the command that
/// undeletes them.
async fn start_with_list() -> Result<(Fixture, Session, String)> {
    let fixture = Fixture::start(1).await?;
    let tenant = fixture.open_session("passages")?.with_tenant("acme");
    tenant.upsert(create_items(0..20)).await?;
    fixture.run_command("backup passages").await?;
    fixture.run_command("restore --collection before").await?;
    tenant.delete((0..6).map(Into::into).collect()).await?;
    let command = "restore-items passages --from before --tenant acme";
    let list_path = fixture.directory.path().join("list.jsonl");
    let list = list_path.display();
    fixture
        .run_client_command(&format!("{command} --list {list}"))
        .await?;
    let undelete = format!("{command} --undelete --only {list}");
    Ok((fixture, tenant.with_linearizable_reads(), undelete))
}

#[tokio::test(flavor = "multi_thread")]
async fn undelete_skips_the_items_that_are_deleted_after_the_list_is_made() -> Result<()> {
    let (fixture, tenant, _) = start_with_list().await?;
    tenant.upsert(create_items(0..2)).await?;
    // Item 2 is absent already, and item 19 is not listed.
    tenant.delete(vec![0.into(), 2.into(), 19.into()]).await?;
    tenant.delete(vec![1.into()]).await?;
    let writer = tenant.clone();
    let concurrent_writes = async move {
        writer.upsert(create_items(3..4)).await.unwrap();
        writer.delete(vec![3.into()]).await.unwrap();
    };
    let client = fixture.connect_intercepted(connector::Interception {
        before_write: Some(concurrent_writes.boxed().shared()),
        ..Default::default()
    })?;
    let options = raftvec_bulk::ItemRestoreOptions {
        from: "before".into(),
        tenant: Some("acme".into()),
        undelete: true,
        overwrite: false,
        list: None,
        only: Some(fixture.directory.path().join("list.jsonl")),
    };
    let progress = indicatif::ProgressBar::hidden();
    let report = raftvec_bulk::restore_items(&client, "passages", &options, &progress).await?;
    let is_deleted = read_payloads(&tenant)
        .await?
        .map(|payload| payload.is_empty());
    assert_eq!(is_deleted, [true, true, true, true, false, false]);
    assert_eq!((report.deleted_again_count, report.undeleted_count), (4, 2));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn undelete_refuses_a_list_whose_marker_is_missing_or_invalid() -> Result<()> {
    let (fixture, tenant, undelete) = start_with_list().await?;
    let assert_refused = async |command: &str, expected_text: &str| {
        let error = fixture.run_client_command(command).await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    };
    fixture.run_command("backup passages").await?;
    fixture.run_command("restore --collection staging").await?;
    assert_refused(
        &undelete.replace("items passages", "items staging"),
        "is unknown",
    )
    .await;
    tenant.delete_tenant().await?;
    assert_refused(&undelete, "is unknown").await;

    let ids_path = fixture.directory.path().join("ids.jsonl");
    fs::write(&ids_path, "{\"id\": 0}\n{\"id\": 1}\n")?;
    let with_ids = undelete.replace("list.jsonl", "ids.jsonl");
    assert_refused(&with_ids, "line 1: field marker is missing").await;
    assert_eq!(tenant.count(None).await?, 0);

    let list_path = fixture.directory.path().join("list.jsonl");
    fs::remove_file(&list_path)?;
    let list = with_ids.replace("--undelete", &format!("--list {}", list_path.display()));
    fixture.run_client_command(&list).await?;
    fixture.run_client_command(&undelete).await?;
    assert_eq!(tenant.count(None).await?, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn undelete_refuses_a_list_after_a_delete_by_filter() -> Result<()> {
    let (fixture, tenant, undelete) = start_with_list().await?;
    let payloads = read_payloads(&tenant).await?;
    let filter = raftvec_api::Filter::match_any("number", [1_i64]);
    assert_eq!(tenant.delete_by_filter(filter).await?.affected_count, 0);
    let error = fixture.run_client_command(&undelete).await.unwrap_err();
    assert!(error.to_string().contains("delete by filter"), "{error}");
    assert_eq!(read_payloads(&tenant).await?, payloads);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn file_of_ids_lists_changed_items_and_is_refused_for_overwriting() -> Result<()> {
    let (fixture, tenant) = start_with_copy().await?;
    let mut expected = read_payloads(&tenant).await?;
    for id in [1, 2] {
        edit_item(&tenant, id, r#"{"edit":1}"#).await?;
    }
    expected[2] = r#"{"edit":1}"#.into();
    tenant.delete(vec![3.into()]).await?;
    let [ids, list] =
        ["ids", "list"].map(|name| fixture.directory.path().join(name).display().to_string());
    fs::write(&ids, "{\"id\": 1}\n{\"id\": 3}\n")?;
    let run_restore = async |options: String| {
        let command = format!("restore-items passages --from before --tenant acme {options}");
        fixture.run_client_command(&command).await
    };
    let error = run_restore(format!("--only {ids} --overwrite"))
        .await
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("line 1: field version is missing"),
        "{error}"
    );
    run_restore(format!("--only {ids} --list {list}")).await?;
    run_restore(format!("--only {list} --overwrite --undelete")).await?;
    assert_eq!(read_payloads(&tenant).await?, expected);
    Ok(())
}
