//! A prefix has one owner, also before its first record exists.

use super::bucket::{BucketFixture, OWNER_KEY, URL, start_cluster_with_environment};
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn prefix_without_a_record_refuses_another_cluster_collection_or_kind() -> Result<()> {
    let mut fixture = BucketFixture::start(1).await?;
    // These nodes cannot upload, so the prefix stays as it is during a first upload.
    let mut environment = fixture.server.list_environment()?;
    environment.push(("AWS_SECRET_ACCESS_KEY".into(), "wrong-secret".into()));
    let cluster = start_cluster_with_environment(environment).await?;
    let other_cluster = std::mem::replace(&mut fixture.cluster, cluster);
    let client = fixture.cluster.connect()?;
    for name in ["passages", "other"] {
        let spec = CollectionSpec {
            name: name.into(),
            ..create_collection_spec(1, "v1")
        };
        client.create_collection(spec).await?;
    }
    fixture.start_backup(3_600).await?;
    let manual_url = "s3://backups/manual";
    let command = format!("backup other {manual_url}");
    fixture
        .assert_command_fails(&command, "SignatureDoesNotMatch")
        .await;
    let continuous_error = "is reserved for the continuous backup of collection passages";
    let manual_error = "is reserved for the manual backups of collection other";
    let command = format!("backup other {URL}");
    fixture
        .assert_command_fails(&command, continuous_error)
        .await;

    fixture.cluster = other_cluster;
    for action in ["backup", "continuous-backup start"] {
        for (url, expected_text) in [(URL, continuous_error), (manual_url, manual_error)] {
            let command = format!("{action} passages {url}");
            fixture.assert_command_fails(&command, expected_text).await;
        }
    }
    assert_eq!(fixture.list_keys("").await?, [OWNER_KEY]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn running_policy_neither_adds_nor_removes_a_point_after_its_prefix_changes_owner()
-> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    fixture.start_backup(2).await?;
    fixture.wait_for_point().await?;
    fixture
        .server
        .write_object(OWNER_KEY, b"other".into())
        .await?;
    let is_refused = |error: &str| error.contains("is reserved for other");
    fixture
        .wait_for_backup(|backup| {
            is_refused(&backup.point_error) && is_refused(&backup.expiry_error)
        })
        .await?;
    Ok(())
}
