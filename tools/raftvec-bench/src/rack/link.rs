//! Two private network namespaces, and a third that routes between them at a capped rate.
//!
//! The queues are in the router because TCP limits what it queues on its own host's devices.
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
    router_namespace: File,
}

impl Link {
    /// Moves the calling thread, and so the threads that it starts later, to [`Side::Rack`].
    pub fn create(congestion_control: &str) -> Result<Self> {
        let router_namespace = enter_new_namespace()?;
        let remote_namespace = enter_new_namespace()?;
        connect_to_router(Side::Remote, &router_namespace, congestion_control)?;
        enter_new_namespace()?;
        connect_to_router(Side::Rack, &router_namespace, congestion_control)?;
        let link = Self {
            remote_namespace,
            router_namespace,
        };
        link.configure_router_ports(|side| {
            enable_settings(&["ip_forward", "conf/all/route_localnet"])?;
            run_command(&format!(
                "ip address add 127.0.{side}.2/24 dev side{side} scope global"
            ))?;
            run_command(&format!("ip link set side{side} up"))?;
            run_command(&format!(
                "ip route add 127.{side}.0.0/16 via 127.0.{side}.1"
            ))
        })?;
        Ok(link)
    }

    /// Processes that `work` starts belong to [`Side::Remote`].
    pub fn run_on_remote_side(&self, work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
        run_in_namespace(&self.remote_namespace, work)
    }

    /// Caps each direction with a token bucket in front of one FIFO queue.
    pub fn set_rate(&self, bytes_per_s: u64) -> Result<()> {
        let burst_bytes = MIN_BURST_BYTES.max(bytes_per_s / 1_000);
        self.configure_router_ports(|side| {
            run_command(&format!(
                "tc qdisc replace dev side{side} root tbf rate {bytes_per_s}bps \
                 burst {burst_bytes} latency {BUFFER_MS}ms"
            ))
        })
    }

    pub fn remove_cap(&self) -> Result<()> {
        self.configure_router_ports(|side| {
            run_command(&format!("tc qdisc delete dev side{side} root"))
        })
    }

    /// Calls `configure_port` in the router's namespace, with the discriminant of each side.
    fn configure_router_ports(
        &self,
        configure_port: impl FnMut(u8) -> Result<()> + Send,
    ) -> Result<()> {
        let mut sides = [Side::Rack as u8, Side::Remote as u8].into_iter();
        run_in_namespace(&self.router_namespace, || {
            sides.try_for_each(configure_port)
        })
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

fn enter_new_namespace() -> Result<File> {
    unshare(CloneFlags::CLONE_NEWNET).context("cannot create a network namespace; run as root")?;
    Ok(File::open("/proc/thread-self/ns/net")?)
}

fn run_in_namespace(namespace: &File, work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
    let run_work = || {
        setns(namespace, CloneFlags::CLONE_NEWNET)?;
        work()
    };
    thread::scope(|scope| scope.spawn(run_work).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Routes loopback addresses over the link, so the nodes run with the same settings as in the
/// other scenarios.
fn connect_to_router(side: Side, router_namespace: &File, congestion_control: &str) -> Result<()> {
    let side = side as u8;
    let router = format!(
        "/proc/{}/fd/{}",
        process::id(),
        router_namespace.as_raw_fd()
    );
    // The harness binds an address outside these subnets for each node that it creates.
    enable_settings(&["ip_nonlocal_bind", "conf/all/route_localnet"])?;
    [
        "ip link set lo up",
        "ip address del 127.0.0.1/8 dev lo",
        &format!("ip address add 127.{side}.0.1/16 dev lo"),
        &format!("ip link add name {DEVICE} type veth peer name side{side} netns {router}"),
        &format!("ip address add 127.0.{side}.1/24 dev {DEVICE} scope global"),
        &format!("ip link set {DEVICE} up"),
        &format!("ip route add default via 127.0.{side}.2 congctl {congestion_control}"),
    ]
    .into_iter()
    .try_for_each(run_command)
}

/// These settings belong to the calling thread's namespace.
fn enable_settings(names: &[&str]) -> Result<()> {
    for name in names {
        fs::write(format!("/proc/sys/net/ipv4/{name}"), "1")?;
    }
    Ok(())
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
