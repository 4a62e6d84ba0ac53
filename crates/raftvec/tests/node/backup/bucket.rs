//! Backups in a real S3-compatible server.

use raftvec_api::{BucketFile, Node};
use raftvec_client::{GrpcConfig, GrpcConnector};
use raftvec_harness::LocalS3;

use super::*;

pub(super) const URL: &str = "s3://backups/passages";
pub(super) const OWNER_KEY: &str = "passages/raftvec-owner";

/// A cluster and a command line whose environments name one server.
pub(super) struct BucketFixture {
    pub cluster: LocalCluster,
    pub server: LocalS3,
}

impl BucketFixture {
    pub async fn start(shard_count: u32) -> Result<Self> {
        let server = LocalS3::start().await?;
        let cluster = start_cluster_with_environment(server.list_environment()?).await?;
        let spec = create_collection_spec(shard_count, "v1");
        cluster.connect()?.create_collection(spec).await?;
        Ok(Self { cluster, server })
    }

    pub async fn replace_cluster(&mut self) -> Result<()> {
        self.cluster = start_cluster_with_environment(self.server.list_environment()?).await?;
        Ok(())
    }

    pub fn open_session(&self, collection: &str) -> Result<Session> {
        let client = self.cluster.connect()?;
        Ok(client.open_session(collection).with_timeout(TIMEOUT))
    }

    pub async fn run_command(&self, arguments: &str) -> Result<String> {
        self.run_with_environment(arguments, self.server.list_environment()?)
            .await
    }

    pub async fn assert_command_fails(&self, arguments: &str, expected_text: &str) {
        let error = self.run_command(arguments).await.unwrap_err().to_string();
        assert!(error.contains(expected_text), "{arguments}: {error}");
    }

    pub async fn run_with_environment(
        &self,
        arguments: &str,
        environment: Vec<(String, String)>,
    ) -> Result<String> {
        let mut nodes = self.cluster.nodes.iter();
        let node = nodes.find(|node| node.get_pid().is_some()).unwrap();
        let output = tokio::process::Command::new(BINARY)
            .args(arguments.split_whitespace())
            .arg(format!("--url=http://{}", node.http_address))
            .envs(environment)
            .kill_on_drop(true)
            .output()
            .await?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8(output.stderr)?
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    pub async fn list_keys(&self, suffix: &str) -> Result<Vec<String>> {
        let mut keys = self.server.list_keys("passages").await?;
        keys.retain(|key| key.ends_with(suffix));
        Ok(keys)
    }

    /// Lists the keys of the objects whose bytes contain `text`.
    pub async fn find_objects(&self, text: &str) -> Result<Vec<String>> {
        let mut keys = Vec::new();
        for key in self.list_keys("").await? {
            let bytes = self.server.read_object(&key).await?;
            if bytes
                .windows(text.len())
                .any(|part| part == text.as_bytes())
            {
                keys.push(key);
            }
        }
        Ok(keys)
    }

    /// A second call repairs the object.
    pub async fn flip_bit(&self, key: &str) -> Result<()> {
        let mut bytes = self.server.read_object(key).await?;
        bytes[20] ^= 1;
        self.server.write_object(key, bytes).await
    }
}

pub(super) async fn start_cluster_with_environment(
    environment: Vec<(String, String)>,
) -> Result<LocalCluster> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 3))?;
    for node in &mut cluster.nodes {
        node.environment.clone_from(&environment);
    }
    cluster.start_nodes()?;
    cluster.initialize().await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn bucket_restores_in_a_new_cluster_and_its_copy_restores_as_a_directory() -> Result<()> {
    let mut fixture = BucketFixture::start(2).await?;
    let session = fixture.open_session("passages")?;
    // These payloads give a file of several parts.
    let mut items = create_items(0..100);
    for item in &mut items {
        item.payload = format!(r#"{{"text":"{}"}}"#, "x".repeat(30_000)).into();
    }
    for number in 0..7 {
        let tenant = session.with_tenant(format!("large{number}"));
        tenant.upsert(items.clone()).await?;
    }
    session
        .with_tenant("small")
        .declare_tenant_shards(2)
        .await?;
    session
        .with_tenant("small")
        .upsert(create_items(0..500))
        .await?;
    let expected_contents = read_contents(&session).await?;
    fixture
        .run_command(&format!("backup passages {URL}"))
        .await?;
    let output = fixture
        .run_command(&format!("backup passages {URL}"))
        .await?;
    assert!(!output.contains("MiB were copied"), "{output}");

    fixture.replace_cluster().await?;
    fixture.run_command(&format!("restore {URL}")).await?;
    assert!(read_contents(&fixture.open_session("passages")?).await? == expected_contents);

    let (directory, mut max_length) = (tempfile::tempdir()?, 0);
    for key in fixture.list_keys("").await? {
        let (path, bytes) = (
            directory.path().join(&key),
            fixture.server.read_object(&key).await?,
        );
        max_length = bytes.len().max(max_length);
        fs::create_dir_all(path.parent().unwrap())?;
        fs::write(path, bytes)?;
    }
    assert!(max_length > 9 << 20, "{max_length}");
    let path = directory.path().join("passages");
    fixture
        .run_command(&format!("restore {} --collection copy", path.display()))
        .await?;
    assert!(read_contents(&fixture.open_session("copy")?).await? == expected_contents);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_removes_only_unlisted_objects_and_damage_stops_a_restore() -> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    let foreign_keys = ["passages/notes.backup", "passages/shard-0/notes.data"];
    for key in foreign_keys {
        fixture.server.write_object(key, b"notes".into()).await?;
    }
    session
        .with_tenant("acme")
        .upsert(create_items(0..100))
        .await?;
    fixture
        .run_command(&format!("backup passages {URL}"))
        .await?;
    let old_keys = fixture.find_objects("RVECVECT").await?;

    let client = fixture.cluster.connect()?;
    client.delete_collection("passages").await?;
    let spec = create_collection_spec(1, "v1");
    client.create_collection(spec).await?;
    let session = fixture.open_session("passages")?;
    session
        .with_tenant("acme")
        .upsert(create_items(100..300))
        .await?;
    // An object from the same second as the newest record remains.
    let remove_old_files = async || {
        fixture
            .run_command(&format!("backup --keep 1 passages {URL}"))
            .await?;
        let keys = fixture.list_keys("").await?;
        ensure!(!keys.contains(&old_keys[0]), "{keys:?}");
        Ok(keys)
    };
    let keys = wait_until(TIMEOUT, remove_old_files).await?;
    assert!(
        foreign_keys
            .iter()
            .all(|&key| keys.contains(&key.to_owned()))
    );
    assert_eq!(fixture.list_keys("Z.backup").await?.len(), 1);
    assert!(!keys.iter().any(|key| key.contains("claims")), "{keys:?}");

    let key = fixture.find_objects("RVECVECT").await?.remove(0);
    let command = format!("restore {URL} --collection copy");
    fixture.flip_bit(&key).await?;
    fixture
        .assert_command_fails(&command, &format!("{key} has a checksum mismatch"))
        .await;
    fixture.flip_bit(&key).await?;
    fixture.run_command(&command).await?;
    assert!(read_contents(&fixture.open_session("copy")?).await? == read_contents(&session).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_whose_file_is_being_removed_is_not_completed() -> Result<()> {
    let fixture = BucketFixture::start(1).await?;
    let session = fixture.open_session("passages")?;
    session
        .with_tenant("acme")
        .upsert(create_items(0..100))
        .await?;
    let command = format!("backup passages {URL}");
    fixture.run_command(&command).await?;
    let key = fixture.find_objects("RVECVECT").await?.remove(0);
    let file = raftvec_snapshot::parse_data_file_name(key.rsplit('/').next().unwrap());
    let claim = raftvec_snapshot::encode_record(1, &vec![(0_u32, file.unwrap())])?;
    let claim_key = "passages/claims/00000000-0000-4000-8000-000000000000.remove";
    fixture.server.write_object(claim_key, claim).await?;
    fixture
        .assert_command_fails(&command, "another run is removing")
        .await;
    assert_eq!(fixture.list_keys(".backup").await?.len(), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_credentials_and_urls_are_refused_and_no_secret_is_repeated() -> Result<()> {
    let mut fixture = BucketFixture::start(1).await?;
    let command = format!("backup passages {URL}");
    let mut wrong_environment = fixture.server.list_environment()?;
    wrong_environment.push(("AWS_SECRET_ACCESS_KEY".into(), "wrong-secret".into()));
    let result = fixture
        .run_with_environment(&command, wrong_environment.clone())
        .await;
    let mut text = result.unwrap_err().to_string();
    assert!(text.contains("SignatureDoesNotMatch"), "{text}");
    let result = fixture
        .run_command("backup passages s3://id:wrong-secret@backups/x")
        .await;
    text += &result.unwrap_err().to_string();

    let node = Node {
        grpc_address: fixture.cluster.nodes[0].grpc_address.to_string(),
        ..Node::default()
    };
    let mut service = GrpcConnector::new(GrpcConfig::default())?.get_backup_client(&node)?;
    for url in ["/backups", "file:///backups", "s3://backups/../x"] {
        let request = BucketFile {
            url: url.into(),
            ..BucketFile::default()
        };
        let status = service.upload_to_bucket(request).await.unwrap_err();
        assert!(status.message().contains("the bucket URL is"), "{status}");
    }

    fixture.cluster = start_cluster_with_environment(wrong_environment).await?;
    let spec = create_collection_spec(1, "v1");
    fixture.cluster.connect()?.create_collection(spec).await?;
    let error = fixture.run_command(&command).await.unwrap_err().to_string();
    assert!(
        error.contains("on node") && error.contains("SignatureDoesNotMatch"),
        "{error}"
    );
    text += &error;
    for node in &fixture.cluster.nodes {
        text += &fs::read_to_string(&node.log_path)?;
    }
    assert!(
        !text.contains("wrong-secret") && !text.contains(LocalS3::ACCESS_KEY_ID),
        "{text}"
    );
    assert_eq!(fixture.list_keys("").await?, [OWNER_KEY]);
    Ok(())
}
