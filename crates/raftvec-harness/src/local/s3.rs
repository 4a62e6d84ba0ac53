//! An S3-compatible server on a loopback address: SeaweedFS, which `scripts/install-s3-server` installs.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::process::{Child, Command};
use std::{env, future};

use anyhow::{Context, Result, ensure};

use super::NODE_TIMEOUT;
use super::node::reserve_loopback_ip;
use super::supervisor::Supervisor;
use crate::{build_http_client, wait_until};

/// The server also listens on each port plus 10,000. All are below the ephemeral range.
const PORTS: Range<u16> = 12_000..14_000;
const PORT_COUNT: u16 = 4;
// These are relative to a server's first port.
const MASTER_OFFSET: u16 = 0;
const VOLUME_OFFSET: u16 = 1;
const FILER_OFFSET: u16 = 2;
const S3_OFFSET: u16 = 3;

/// Its process and its data are removed when it is dropped or when this process dies.
pub struct LocalS3 {
    process: Option<Child>,
    supervisor: Supervisor,
    ip_reservation: TcpListener,
    first_port: u16,
    /// The server's parts connect through sockets in `/tmp` that are named by their ports alone.
    _port_reservation: TcpListener,
}

impl LocalS3 {
    /// The bucket that exists.
    pub const BUCKET: &str = "backups";
    /// The id of the only key that the server accepts.
    pub const ACCESS_KEY_ID: &str = "TESTACCESSKEYID";
    /// The secret of that key.
    pub const SECRET_ACCESS_KEY: &str = "test-secret-access-key";

    /// Starts `$RAFTVEC_S3_SERVER`, or else `weed`, and waits until it answers. It holds the first
    /// upload until 15 s after its start.
    pub async fn start() -> Result<Self> {
        let mut ports = PORTS.step_by(PORT_COUNT.into());
        let reserve_port =
            |port| Some((port, TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?));
        let (first_port, reservation) = ports.find_map(reserve_port).context("no port is free")?;
        let mut server = Self {
            first_port,
            _port_reservation: reservation,
            process: None,
            supervisor: Supervisor::start(&env::temp_dir())?,
            ip_reservation: reserve_loopback_ip()?,
        };
        server.restart().await?;
        Ok(server)
    }

    /// Kills the process and starts another with the same address and data.
    pub async fn restart(&mut self) -> Result<()> {
        self.kill()?;
        let process = self.supervisor.spawn_process(self.build_command()?);
        self.process = Some(process.context("install SeaweedFS with scripts/install-s3-server")?);
        let s3_address = (
            self.ip_reservation.local_addr()?.ip(),
            self.first_port + S3_OFFSET,
        );
        // This creates the bucket.
        wait_until(NODE_TIMEOUT, || self.write_object("ready", vec![0])).await?;
        let connect =
            || future::ready(std::net::TcpStream::connect(s3_address).map_err(Into::into));
        wait_until(NODE_TIMEOUT, connect).await.map(drop)
    }

    /// Sends SIGKILL, unless the server is stopped, and waits for the exit.
    pub fn kill(&mut self) -> Result<()> {
        if let Some(mut process) = self.process.take() {
            process.kill()?;
            process.wait()?;
        }
        Ok(())
    }

    /// Returns the variables that give a process this server's endpoint and key.
    pub fn list_environment(&self) -> Result<Vec<(String, String)>> {
        let endpoint = self.get_url(S3_OFFSET)?;
        let variables = [
            // This name takes precedence over the others for an endpoint.
            ("AWS_ENDPOINT_URL_S3", &*endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", Self::ACCESS_KEY_ID),
            ("AWS_SECRET_ACCESS_KEY", Self::SECRET_ACCESS_KEY),
        ];
        Ok((variables.map(|(name, value)| (name.to_owned(), value.to_owned()))).into())
    }

    /// Lists the keys of the objects below `prefix`, which has no slash at either end.
    pub async fn list_keys(&self, prefix: &str) -> Result<Vec<String>> {
        const DIRECTORY_MODE: u64 = 1 << 31;
        let (mut keys, mut directories) = (Vec::new(), vec![prefix.to_owned()]);
        while let Some(directory) = directories.pop() {
            let url = self.get_object_url(&format!("{directory}/?limit=100000"))?;
            let request = build_http_client()?
                .get(url)
                .header("accept", "application/json");
            let response = request.send().await?;
            if response.status() == reqwest::StatusCode::NOT_FOUND {
                continue;
            }
            let listing: serde_json::Value = response.error_for_status()?.json().await?;
            for entry in listing["Entries"].as_array().into_iter().flatten() {
                let name = entry["FullPath"]
                    .as_str()
                    .and_then(|path| path.rsplit('/').next());
                let key = format!("{directory}/{}", name.context("an entry has no path")?);
                match entry["Mode"].as_u64().unwrap_or(0) & DIRECTORY_MODE {
                    0 => keys.push(key),
                    _ => directories.push(key),
                }
            }
        }
        keys.sort();
        Ok(keys)
    }

    /// Returns an object's bytes.
    pub async fn read_object(&self, key: &str) -> Result<Vec<u8>> {
        let response = build_http_client()?
            .get(self.get_object_url(key)?)
            .send()
            .await?;
        Ok(response.error_for_status()?.bytes().await?.into())
    }

    /// Creates or replaces an object.
    pub async fn write_object(&self, key: &str, bytes: Vec<u8>) -> Result<()> {
        let request = build_http_client()?
            .put(self.get_object_url(key)?)
            .body(bytes);
        let status = request.send().await?.status();
        ensure!(status.is_success(), "writing {key:?} returned {status}");
        Ok(())
    }

    /// The filer serves the objects without a signature.
    fn get_object_url(&self, key: &str) -> Result<String> {
        Ok(format!(
            "{}/buckets/{}/{key}",
            self.get_url(FILER_OFFSET)?,
            Self::BUCKET
        ))
    }

    fn get_url(&self, port_offset: u16) -> Result<String> {
        let port = self.first_port + port_offset;
        Ok(format!(
            "http://{}:{port}",
            self.ip_reservation.local_addr()?.ip()
        ))
    }

    fn build_command(&self) -> Result<Command> {
        let (directory, ip) = (
            &self.supervisor.disk_directory,
            self.ip_reservation.local_addr()?.ip(),
        );
        let key = serde_json::json!({"accessKey": Self::ACCESS_KEY_ID, "secretKey": Self::SECRET_ACCESS_KEY});
        let identity =
            serde_json::json!({"name": "test", "credentials": [key], "actions": ["Admin"]});
        fs::write(
            directory.join("s3.json"),
            serde_json::json!({"identities": [identity]}).to_string(),
        )?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(directory.join("weed.log"))?;
        let mut command = Command::new(env::var_os("RAFTVEC_S3_SERVER").unwrap_or("weed".into()));
        command
            .args([
                "-logtostderr",
                "server",
                "-master.telemetry=false",
                "-dir=.",
            ])
            .args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"])
            .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .args(["-volume.max=100", "-volume.minFreeSpace=0"])
            // The default consensus library waits for over 10 s before its first election.
            .args(["-master.peers=none", "-master.electionTimeout=100ms"])
            .args(["ip", "ip.bind", "s3.ip.bind"].map(|name| format!("-{name}={ip}")))
            .arg(format!("-master.port={}", self.first_port + MASTER_OFFSET))
            .arg(format!("-volume.port={}", self.first_port + VOLUME_OFFSET))
            .arg(format!("-filer.port={}", self.first_port + FILER_OFFSET))
            .arg(format!("-s3.port={}", self.first_port + S3_OFFSET))
            .current_dir(directory)
            .stderr(log);
        Ok(command)
    }
}

impl Drop for LocalS3 {
    fn drop(&mut self) {
        _ = self.kill();
    }
}
