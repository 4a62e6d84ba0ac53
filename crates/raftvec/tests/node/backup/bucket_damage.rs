//! New backups replace the damaged objects that they would reuse.

use super::bucket::{BucketFixture, URL};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn backup_replaces_a_damaged_object_and_the_failed_restore_resumes_as_advised() -> Result<()>
{
    let fixture = BucketFixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    session
        .with_tenant("acme")
        .upsert(create_items(0..100))
        .await?;
    let backup_command = format!("backup passages {URL}");
    fixture.run_command(&backup_command).await?;
    let record_key = fixture.list_keys(".backup").await?.remove(0);
    let id = record_key
        .trim_start_matches("passages/")
        .trim_end_matches(".backup");
    let key = fixture.find_objects("RVECVECT").await?.remove(0);
    let expected_bytes = fixture.server.read_object(&key).await?;
    fixture.flip_bit(&key).await?;
    let restore_command = format!("restore {URL} --collection copy");
    let option = format!("--backup-id {id}");
    fixture
        .assert_command_fails(&restore_command, &option)
        .await;

    // The content, the last checksum and the trailer.
    for offset in [20, expected_bytes.len() - 13, expected_bytes.len() - 1] {
        let mut bytes = expected_bytes.clone();
        bytes[offset] ^= 1;
        fixture.server.write_object(&key, bytes).await?;
        fixture.run_command(&backup_command).await?;
        assert!(
            fixture.server.read_object(&key).await? == expected_bytes,
            "{offset}"
        );
    }
    let advice = format!("{id:?}; resume that with --backup-id");
    fixture
        .assert_command_fails(&restore_command, &advice)
        .await;
    fixture
        .run_command(&format!("{restore_command} {option}"))
        .await?;
    assert!(read_contents(&fixture.open_session("copy")?).await? == read_contents(&session).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn continuous_backup_replaces_the_damaged_last_part_of_an_object() -> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    let mut items = create_items(0..100);
    for item in &mut items {
        item.payload = format!(r#"{{"text":"{}"}}"#, "x".repeat(30_000)).into();
    }
    for number in 0..4 {
        let tenant = session.with_tenant(format!("large{number}"));
        tenant.upsert(items.clone()).await?;
    }
    fixture.start_backup(3_600).await?;
    let time = fixture.wait_for_point().await?;
    let mut objects = Vec::new();
    for key in fixture.list_keys(".data").await? {
        objects.push((fixture.server.read_object(&key).await?, key));
    }
    let (expected_bytes, key) = objects.iter().max_by_key(|(bytes, _)| bytes.len()).unwrap();
    let mut bytes = expected_bytes.clone();
    bytes[8 << 20] ^= 1;
    fixture.server.write_object(key, bytes).await?;
    let check_repair = async || {
        fixture.wait_for_point().await?;
        ensure!(
            fixture.server.read_object(key).await? == *expected_bytes,
            "{key} is damaged"
        );
        Ok(())
    };
    wait_until(TIMEOUT, check_repair).await?;
    let command = format!("restore {URL} --to-time {time} --collection copy");
    fixture.run_command(&command).await?;
    assert!(read_contents(&fixture.open_session("copy")?).await? == read_contents(&session).await?);
    Ok(())
}
