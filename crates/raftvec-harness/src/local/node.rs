//! One `raftvec serve` process.

use std::fs::File;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;
use std::{env, future, thread};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use raftvec_api::NodeStatus;
use raftvec_client::Client;

use super::supervisor::Supervisor;
use super::tls::ClientCredentials;
use super::{ClusterOptions, NODE_TIMEOUT, pin_current_thread};
use crate::wait_until;

// These ports are below the ephemeral range, so no outgoing connection takes one during a restart.
const RESERVATION_PORT: u16 = 16_332;
const HTTP_PORT: u16 = 16_333;
const GRPC_PORT: u16 = 16_334;
const PEER_PORT: u16 = 16_335;
const READINESS_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A node with a loopback IP address of its own. Changes to its fields apply at its next start.
pub struct LocalNode {
    /// `--name`.
    pub name: String,
    /// `--rack`.
    pub rack: String,
    /// `--http-addr`.
    pub http_address: SocketAddr,
    /// `--grpc-addr`.
    pub grpc_address: SocketAddr,
    /// `--peer-addr`.
    pub peer_address: SocketAddr,
    /// `--join`.
    pub join_addresses: Vec<SocketAddr>,
    /// `--data-dir`.
    pub data_directory: PathBuf,
    /// `--runtime-dir`.
    pub runtime_directory: PathBuf,
    /// Further arguments.
    pub arguments: Vec<String>,
    /// Variables added to the environment.
    pub environment: Vec<(String, String)>,
    /// The cores that the process may use. If empty, it inherits those of the starting thread.
    pub cores: Vec<usize>,
    /// Each start appends its standard error to this file.
    pub log_path: PathBuf,
    /// Translates these fields for the server's command. The default is for `raftvec serve`.
    pub add_arguments: fn(&Self, &mut Command),
    /// The `raftvec` binary.
    pub binary: PathBuf,
    process: Option<Child>,
    pub(super) credentials: Option<ClientCredentials>,
    pub(super) supervisor: Arc<Supervisor>,
    /// Keeps other clusters from choosing the same IP address, also while the node is stopped.
    _ip_reservation: TcpListener,
}

impl LocalNode {
    pub(super) fn new(
        index: usize,
        options: &ClusterOptions,
        supervisor: Arc<Supervisor>,
    ) -> Result<Self> {
        let name = format!("n{}", index + 1);
        let rack_index = index
            .checked_rem(options.rack_count)
            .context("rack_count is 0")?;
        let reservation = reserve_loopback_ip()?;
        let ip = reservation.local_addr()?.ip();
        Ok(Self {
            rack: format!("r{}", rack_index + 1),
            http_address: (ip, HTTP_PORT).into(),
            grpc_address: (ip, GRPC_PORT).into(),
            peer_address: (ip, PEER_PORT).into(),
            join_addresses: Vec::new(),
            data_directory: supervisor.disk_directory.join(&name),
            runtime_directory: supervisor.runtime_directory.join(&name),
            arguments: options.arguments.clone(),
            environment: Vec::new(),
            cores: Vec::new(),
            log_path: supervisor.disk_directory.join(format!("{name}.log")),
            add_arguments: Self::add_serve_arguments,
            binary: options.binary.clone(),
            process: None,
            credentials: None,
            name,
            supervisor,
            _ip_reservation: reservation,
        })
    }

    /// Starts the process, without waiting until it listens.
    pub fn start(&mut self) -> Result<()> {
        self.ensure_stopped()?;
        let command = self.build_command()?;
        // A process inherits the affinity of the thread that spawns it.
        let spawn_pinned = || {
            pin_current_thread(&self.cores)?;
            self.supervisor.spawn_process(command)
        };
        let process = thread::scope(|scope| scope.spawn(spawn_pinned).join());
        self.process = Some(process.expect("spawning does not panic")?);
        Ok(())
    }

    fn build_command(&self) -> Result<Command> {
        let mut command = Command::new(&self.binary);
        // A node would read this process's `RAFTVEC_` variables as its options.
        for (name, _) in env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"RAFTVEC_") {
                command.env_remove(name);
            }
        }
        (self.add_arguments)(self, &mut command);
        command
            .args(&self.arguments)
            .envs(self.environment.iter().cloned())
            .stderr(
                File::options()
                    .create(true)
                    .append(true)
                    .open(&self.log_path)?,
            );
        Ok(command)
    }

    fn add_serve_arguments(&self, command: &mut Command) {
        command
            .args(["serve", "--name", &self.name, "--rack", &self.rack])
            .args(["--http-addr", &self.http_address.to_string()])
            .args(["--grpc-addr", &self.grpc_address.to_string()])
            .args(["--peer-addr", &self.peer_address.to_string()])
            .args(
                self.join_addresses
                    .iter()
                    .map(|address| format!("--join={address}")),
            )
            .arg("--data-dir")
            .arg(&self.data_directory)
            .arg("--runtime-dir")
            .arg(&self.runtime_directory);
    }

    /// Sends SIGKILL, unless the node is stopped, and waits for the exit.
    pub fn kill(&mut self) -> Result<()> {
        if let Some(mut process) = self.process.take() {
            process.kill()?;
            process.wait()?;
        }
        Ok(())
    }

    /// Sends SIGTERM and waits for the exit.
    pub async fn terminate(&mut self) -> Result<ExitStatus> {
        kill(self.require_pid()?, Signal::SIGTERM)?;
        let mut get_exit_status = || {
            self.try_wait()?
                .context("the node still runs after SIGTERM")
        };
        wait_until(NODE_TIMEOUT, || future::ready(get_exit_status())).await
    }

    /// Kills the process and starts another.
    pub fn restart(&mut self) -> Result<()> {
        self.kill()?;
        self.start()
    }

    /// Sends SIGSTOP and waits until every thread has stopped. Until the kernel has scheduled the
    /// thread that takes the signal, the others still answer requests.
    pub fn pause(&self) -> Result<()> {
        let pid = self.require_pid()?;
        kill(pid, Signal::SIGSTOP)?;
        let flags = WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
        waitid(Id::Pid(pid), flags)?;
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> Result<()> {
        Ok(kill(self.require_pid()?, Signal::SIGCONT)?)
    }

    /// Returns the exit status if the process has exited. The node then counts as stopped.
    pub fn try_wait(&mut self) -> Result<Option<ExitStatus>> {
        let status = self
            .process
            .as_mut()
            .map(Child::try_wait)
            .transpose()?
            .flatten();
        if status.is_some() {
            self.process = None;
        }
        Ok(status)
    }

    /// Returns the process id, unless the node is stopped.
    pub fn get_pid(&self) -> Option<u32> {
        self.process.as_ref().map(Child::id)
    }

    /// Returns whether `/readyz?full=true` answers 200.
    pub async fn is_ready(&self) -> bool {
        self.check_readiness().await.is_ok()
    }

    /// Waits until `/readyz?full=true` answers 200.
    pub async fn wait_until_ready(&self) -> Result<()> {
        wait_until(NODE_TIMEOUT, || self.check_readiness())
            .await
            .with_context(|| format!("node {} is not ready", self.name))
    }

    async fn check_readiness(&self) -> Result<()> {
        let response = self
            .build_get_request("/readyz?full=true")?
            .timeout(READINESS_REQUEST_TIMEOUT)
            .send()
            .await?;
        let status = response.status();
        ensure!(
            status.is_success(),
            "/readyz answers {status}: {}",
            response.text().await?
        );
        Ok(())
    }

    /// Asks the node for its status.
    pub async fn get_status(&self) -> Result<NodeStatus> {
        let address = self.grpc_address.to_string();
        let client = Client::new([&address], self.build_grpc_config())?;
        Ok(client.get_node_status(&address).await?)
    }

    pub(super) fn require_pid(&self) -> Result<Pid> {
        let pid = self
            .get_pid()
            .with_context(|| format!("node {} is stopped", self.name))?;
        Ok(Pid::from_raw(pid.try_into()?))
    }

    pub(super) fn ensure_stopped(&self) -> Result<()> {
        ensure!(self.process.is_none(), "node {} is running", self.name);
        Ok(())
    }
}

impl Drop for LocalNode {
    fn drop(&mut self) {
        // If this fails, the supervisor kills the process.
        let _ = self.kill();
    }
}

pub(super) fn reserve_loopback_ip() -> Result<TcpListener> {
    loop {
        let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..u8::MAX));
        let ip = Ipv4Addr::new(127, second, third, fourth);
        match TcpListener::bind((ip, RESERVATION_PORT)) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            result => return result.with_context(|| format!("cannot bind the address {ip}")),
        }
    }
}
