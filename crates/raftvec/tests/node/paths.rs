//! No argument takes a URL for a relative path.

use std::process::Command;

use crate::BINARY;

#[test]
fn url_is_refused_in_place_of_each_path() {
    let (directory, config) = (
        tempfile::tempdir().unwrap(),
        tempfile::NamedTempFile::new().unwrap(),
    );
    let assert_refused = |command: &mut Command, url: &str| {
        let output = command.current_dir(&directory).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(
            !output.status.success()
                && message.contains("URLs are not supported")
                && message.contains(url),
            "{command:?}: {message}"
        );
    };
    for url in ["s3://bucket/x", "s3:/bucket/x", "GS://bucket", "file:///x"] {
        for arguments in [
            "backup c URL",
            "restore URL",
            "import c URL",
            "import c x.npy --metadata URL",
            "export c URL",
            "export c x.npy --metadata URL",
            "restore-items c --list URL",
            "restore-items c --only URL",
            "certs --output-dir URL",
            "cluster status --tls-dir URL",
            "generation status c --api-key-file URL",
            "proxy --http-tls-dir URL",
            "serve --config URL",
            "serve --data-dir URL",
            "serve --runtime-dir URL",
        ] {
            if url == "s3://bucket/x" && ["backup c URL", "restore URL"].contains(&arguments) {
                continue;
            }
            assert_refused(
                Command::new(BINARY).args(arguments.replace("URL", url).split(' ')),
                url,
            );
        }
        assert_refused(
            Command::new(BINARY)
                .arg("serve")
                .env("RAFTVEC_DATA_DIR", url),
            url,
        );
        std::fs::write(&config, format!("data-dir = {url:?}")).unwrap();
        assert_refused(
            Command::new(BINARY)
                .args(["serve", "--config"])
                .arg(config.path()),
            url,
        );
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
