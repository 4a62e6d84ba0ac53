//! Two private network namespaces and the capped link between them.
//!
//! The namespaces have no names, so the kernel removes them with their last process.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::process::{self, Command};
use std::thread;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

const DEVICE: &str = "uplink";
/// The time that a full buffer takes to drain.
const BUFFER_MS: u32 = 200;
/// Holds two of the kernel's 64 KiB segmentation units.
const MIN_BURST_BYTES: u64 = 140_000;

/// One end of the link. It owns the addresses 127.N.0.0/16, where N is its discriminant.
#[derive(Clone, Copy)]
pub enum Side {
    /// The returning nodes and the load generator.
    Rack = 1,
    /// All other nodes.
    Remote = 2,
}

pub struct Link {
    remote_namespace: File,
}

impl Link {
    /// Moves the calling thread, and so the threads that it starts later, to [`Side::Rack`].
    pub fn create(congestion_control: &str) -> Result<Self> {
        enter_new_namespace()?;
        let remote_namespace = File::open("/proc/thread-self/ns/net")?;
        enter_new_namespace()?;
        run_command(&format!(
            "ip link add name {DEVICE} type veth peer name {DEVICE} netns /proc/{}/fd/{}",
            process::id(),
            remote_namespace.as_raw_fd()
        ))?;
        let link = Self { remote_namespace };
        configure_routes(Side::Rack, Side::Remote, congestion_control)?;
        link.run_on_remote_side(|| configure_routes(Side::Remote, Side::Rack, congestion_control))?;
        Ok(link)
    }

    /// Processes that `work` starts belong to [`Side::Remote`].
    pub fn run_on_remote_side(&self, work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
        let run_work = || {
            setns(&self.remote_namespace, CloneFlags::CLONE_NEWNET)?;
            work()
        };
        thread::scope(|scope| scope.spawn(run_work).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// Caps each direction with a token bucket in front of one FIFO queue.
    pub fn set_rate(&self, bytes_per_s: u64) -> Result<()> {
        let burst_bytes = MIN_BURST_BYTES.max(bytes_per_s / 1_000);
        let command = format!(
            "tc qdisc replace dev {DEVICE} root tbf rate {bytes_per_s}bps burst {burst_bytes} \
             latency {BUFFER_MS}ms"
        );
        self.run_on_both_sides(&command)
    }

    pub fn remove_cap(&self) -> Result<()> {
        self.run_on_both_sides(&format!("tc qdisc delete dev {DEVICE} root"))
    }

    fn run_on_both_sides(&self, command: &str) -> Result<()> {
        run_command(command)?;
        self.run_on_remote_side(|| run_command(command))
    }

    /// Returns the bytes that have crossed the link towards the rack.
    pub fn get_received_bytes(&self) -> Result<u64> {
        let table = fs::read_to_string("/proc/thread-self/net/dev")?;
        let counter = table
            .split_once(&format!("{DEVICE}:"))
            .and_then(|(_, counters)| counters.split_whitespace().next())
            .with_context(|| format!("device {DEVICE} has no counters"))?;
        Ok(counter.parse()?)
    }
}

fn enter_new_namespace() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context(
        "cannot create a network namespace; run as root or under `unshare --map-root-user`",
    )
}

/// Routes loopback addresses over the link, so the nodes run with the same settings as in the
/// other scenarios.
fn configure_routes(local: Side, other: Side, congestion_control: &str) -> Result<()> {
    let (local, other) = (local as u8, other as u8);
    // The harness binds an address outside these subnets for each node that it creates.
    for setting in ["ip_nonlocal_bind", &format!("conf/{DEVICE}/route_localnet")] {
        fs::write(format!("/proc/sys/net/ipv4/{setting}"), "1")?;
    }
    [
        "ip link set lo up",
        "ip address del 127.0.0.1/8 dev lo",
        &format!("ip address add 127.{local}.0.1/16 dev lo"),
        &format!("ip address add 127.0.1.{local}/24 dev {DEVICE} scope global"),
        &format!("ip link set {DEVICE} up"),
        &format!(
            "ip route add 127.{other}.0.0/16 via 127.0.1.{other} congctl {congestion_control}"
        ),
    ]
    .into_iter()
    .try_for_each(run_command)
}

fn run_command(command: &str) -> Result<()> {
    let mut words = command.split_whitespace();
    let output = Command::new(words.next().unwrap_or_default())
        .args(words)
        .output()
        .with_context(|| format!("cannot run `{command}`; it needs iproute2"))?;
    ensure!(
        output.status.success(),
        "`{command}` failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
