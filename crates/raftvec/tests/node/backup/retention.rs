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
        .run_command(&format!("restore --collection copy --backup-id {id}"))
        .await?;
    assert!(read_contents(&fixture.open_session("copy")?).await? == expected_contents);
    Ok(())
}
