"""Network namespaces and loop-mounted disks, with which a run cuts links and power."""

import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

LOOP_DEVICE_MAJOR = 7
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
UNUSED_MAC_ADDRESS = "02:00:00:00:00:00"
ISOLATION_VARIABLE = "RAFTVEC_AUDIT_IS_ISOLATED"


def run_tool(*command: object, commands: list[str] | None = None) -> None:
    """Runs `command` with the lines `commands` as its input, and raises if it fails."""
    text = "".join(f"{line}\n" for line in commands or [])
    subprocess.run(list(map(str, command)), input=text, text=True, check=True)  # noqa: S603


def list_interface_commands(interface: str, host: str) -> list[str]:
    """Returns the `ip` commands that give `interface` the loopback address `host`."""
    return [
        "link set lo up",
        "address del 127.0.0.1/8 dev lo",
        "address add 127.0.0.1/32 dev lo",
        f"address add {host}/24 dev {interface} scope global",
        f"link set {interface} up",
    ]


def enter_namespaces(host: str) -> None:
    """Executes this program again in namespaces of its own, with a bridge at `host`."""
    if not os.environ.get(ISOLATION_VARIABLE):
        os.environ[ISOLATION_VARIABLE] = "1"
        # The end of this process also ends all its descendants, and with them the mounts.
        options = ["--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *options, *sys.orig_argv])  # noqa: S606, S607
    run_tool("ip", "link", "add", "audit0", "address", "02:00:00:00:01:00", "type", "bridge")
    Path("/proc/sys/net/ipv4/conf/all/route_localnet").write_text("1")
    run_tool("ip", "-batch", "-", commands=list_interface_commands("audit0", host))


class Machine:
    """A network namespace on the bridge, and an ext4 file system on a loop device."""

    def __init__(self, directory: Path, name: str, host: str) -> None:
        """Creates the namespace and the disk in `directory`."""
        self.host, self.volume = host, directory / name
        self.image, namespace = directory / f"{name}.image", directory / f"{name}.namespace"
        self.command_prefix = ["nsenter", f"--net={namespace}"]
        self.blocked_hosts: list[str] = []
        namespace.touch()
        setting = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"
        run_tool("unshare", f"--net={namespace}", "sh", "-c", setting)
        link = f"link add name {name} master audit0 up type veth peer name eth0 netns {namespace}"
        run_tool("ip", *link.split())
        self.run_ip_commands(list_interface_commands("eth0", host))
        self.volume.mkdir()
        run_tool("truncate", "--size=4G", self.image)
        run_tool("mkfs.ext4", "-q", "-m0", "-Enodiscard,lazy_journal_init=1", self.image)
        self.mount_volume()

    def run_ip_commands(self, commands: list[str]) -> None:
        """Runs `ip` commands in the namespace."""
        run_tool(*self.command_prefix, "ip", "-batch", "-", commands=commands)

    def block_hosts(self, hosts: list[str]) -> None:
        """Silently drops the packets that this machine sends to `hosts`, and to no others."""
        commands = [f"neigh del {host} dev eth0" for host in self.blocked_hosts]
        commands += [f"neigh replace {host} lladdr {UNUSED_MAC_ADDRESS} dev eth0" for host in hosts]
        self.run_ip_commands(commands)
        self.blocked_hosts = hosts

    def mount_volume(self) -> None:
        """Mounts the image, which replays its journal."""
        run_tool("mount", "-o", "loop,discard,noinit_itable", self.image, self.volume)

    def shut_down_volume(self) -> None:
        """Discards the unsynced writes, and fails all further I/O until the next mount."""
        descriptor = os.open(self.volume, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            if not self.volume.is_mount() or os.major(device) != LOOP_DEVICE_MAJOR:
                message = f"volume {self.volume} is not the mount point of a loop device"
                raise RuntimeError(message)
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)
