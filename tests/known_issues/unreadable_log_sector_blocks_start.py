"""An unreadable sector in a log file stops a node from starting, although its peers could repair it.

The control overwrites the same sectors with zeros instead. Needs root, loop devices and debugfs.
"""

import errno
import os
import subprocess
import sys

from harness.cluster import Cluster
from harness.script import IS_CONTROL, SetupError, run_script, wait_until

MIB, DISK_MIB, BLOCK_BYTES = 1 << 20, 360, 4096


def run_tool(*arguments):
    return subprocess.check_output(list(map(str, arguments)), stderr=subprocess.PIPE, text=True)


class VolumeCluster(Cluster):
    """Each node has its own ext4 image."""

    def get_volume(self, node):
        return self.get_data_directory(node).parent

    def initialize(self):
        for node in self.nodes:
            self.get_volume(node).mkdir()
            image = self.root / f"n{node}.img"
            run_tool("truncate", "-s", f"{DISK_MIB}M", image)
            run_tool("mkfs.ext4", "-qF", "-m0", f"-b{BLOCK_BYTES}", image)
            run_tool("mount", "-o", "loop", image, self.get_volume(node))
        super().initialize()

    def remove_data(self):
        for node in self.nodes:
            if self.get_volume(node).is_mount():
                self.unmount_volume(node)
        super().remove_data()

    def unmount_volume(self, node):
        command = ["umount", self.get_volume(node)]
        wait_until(
            lambda: subprocess.run(command, capture_output=True).returncode == 0, 30, "umount"
        )

    def make_file_unreadable(self, node, path):
        """Move the file's first extent to the last 20 MiB of the image, and remove those."""
        volume, image = self.get_volume(node), self.root / f"n{node}.img"
        self.unmount_volume(node)
        first_block = (DISK_MIB - 20) * MIB // BLOCK_BYTES
        request = f"set_inode_field /{path.relative_to(volume)} block[5] {first_block}"
        run_tool("debugfs", "-w", "-R", request, image)
        run_tool("mount", "-o", "loop", image, volume)
        os.truncate(image, first_block * BLOCK_BYTES)
        run_tool("losetup", "--set-capacity", run_tool("findmnt", "-no", "SOURCE", volume).strip())
        try:
            path.read_bytes()
        except OSError as error:
            if error.errno == errno.EIO:
                return
        raise SetupError(f"reading {path} does not fail with EIO")


def find_violations():
    with VolumeCluster() as cluster:
        cluster.create_collection("passages")
        cluster.upsert_points("passages", [1])
        cluster.kill_node(2)
        path = min(cluster.get_data_directory(2).glob("log/engine/*.raftlog"))
        if IS_CONTROL:
            path.write_bytes(bytes(2 * MIB))
        else:
            cluster.make_file_unreadable(2, path)
        violations = []
        for start_count in (1, 2, 3):
            cluster.start_node(2)
            process = cluster.processes[2]
            has_ended = lambda: process.poll() is not None or cluster.is_ready(cluster.nodes)
            wait_until(has_ended, 30, "exit or readiness")
            if process.poll() is None:
                break
            last_line = cluster.read_log(2).strip().splitlines()[-1]
            violations.append(f"start {start_count} exited with {process.returncode}: {last_line}")
        return violations


if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.environ["HAS_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_script(find_violations)
