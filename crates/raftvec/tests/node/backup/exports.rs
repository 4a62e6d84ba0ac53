//! An export fails if its pages come from different generations or collections.

use futures::FutureExt;
use raftvec_bulk::{ExportOptions, export_rows};

use super::*;

impl Fixture {
    /// Runs `change` between an export's description and its first page, and returns the export's error.
    async fn fail_export(
        &self,
        change: impl Future<Output = ()> + Send + 'static,
    ) -> Result<String> {
        let tenant = self.open_session("passages")?.with_tenant("acme");
        tenant.upsert(create_items(0..10)).await?;
        let client = self.connect_intercepted(connector::Interception {
            before_scroll: Some(change.boxed().shared()),
            ..Default::default()
        })?;
        let options = ExportOptions {
            file: self.directory.path().join("export.jsonl"),
            tenant: None,
            generation: Some("v1".into()),
            metadata: None,
            missing: None,
        };
        let progress = indicatif::ProgressBar::hidden();
        let result = export_rows(&client.open_session("passages"), &options, &progress).await;
        assert!(!options.file.exists(), "{result:?}");
        Ok(result.unwrap_err().to_string())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn export_fails_if_its_generation_is_dropped() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    let drop_generation = async move {
        for change in [
            Kind::Add(create_generation("v2")),
            Kind::Deactivate("v1".into()),
            Kind::ForceDrop("v1".into()),
        ] {
            session.change_generation(change).await.unwrap();
        }
    };
    let error = fixture.fail_export(drop_generation).await?;
    assert!(error.contains("was dropped"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn export_fails_if_its_collection_is_recreated() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let client = fixture.cluster.connect()?;
    let recreate_collection = async move {
        client.delete_collection("passages").await.unwrap();
        let spec = create_collection_spec(1, "v1");
        client.create_collection(spec).await.unwrap();
    };
    let error = fixture.fail_export(recreate_collection).await?;
    assert!(error.contains("created again"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn export_fails_if_its_generation_is_dropped_on_some_shards() -> Result<()> {
    let fixture = Fixture::start(2).await?;
    let (client, session) = (
        fixture.cluster.connect()?,
        fixture.open_session("passages")?,
    );
    session.with_tenant("acme").declare_tenant_shards(3).await?;
    let begin_drop = async move {
        for change in [
            Kind::Add(create_generation("v2")),
            Kind::Deactivate("v1".into()),
        ] {
            session.change_generation(change).await.unwrap();
        }
        let change = Kind::ForceDrop("v1".into());
        consistency::begin_change(&client, change).await.unwrap();
    };
    let error = fixture.fail_export(begin_drop).await?;
    assert!(error.contains("was dropped"), "{error}");
    Ok(())
}
