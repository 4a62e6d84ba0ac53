"""A replaced machine that boots again marks its intact replacement as "data lost" before it exits.

Promise: docs/runbook.md: a node exits when another running node has its name; "if both run, the old one
exits". docs/rejoin.md: "Reboot or wipe a replaced machine."
Trigger: machines are replaced under their names at new addresses, one at a time. Later the old ones boot
without markers, and are restarted after each exit, as deploy/raftvec.service does.
It is a race: the replacement must miss a probe of 1 s, as on an overloaded machine.
Cause: the old disk then opens its replicas before the duplicate name is detected. Their polls carry a new
incarnation from the clock, which the peers store, so merge_header revokes the replacement's disk.

  --replaced=2  Both replacements are revoked, and the groups wait for force-rejoin.
  --replaced=1  The default. One replacement is revoked while another node is down.

`--control` wipes the old machines. Harness: tests/known_issues/durability.
"""

import subprocess
import time

from cluster_harness import FIRST_PORT, IS_CONTROL, Cluster, get_option, poll_until, run_main

NODES = [0, 1, 2]
REPLACED_NODES = NODES[1:][: get_option("replaced", 1)]
START_COUNT = get_option("starts", 5)
NEW_PORT_OFFSET = 30


class ReplaceableCluster(Cluster):
    def __init__(self) -> None:
        super().__init__()
        self.old_commands: dict[int, list[str]] = {}

    def get_port(self, node: int) -> int:
        return FIRST_PORT + 3 * node + NEW_PORT_OFFSET * (node in self.old_commands)

    def replace_machine(self, node: int) -> None:
        """Start `node` with an empty disk at a new address, and keep the old disk and command."""
        directory_options = ("--data-dir", "--runtime-dir")
        command = [a for a in self.processes[node].args if not a.startswith(directory_options)]
        command += [f"--data-dir={self.root}/old{node}", f"--runtime-dir={self.root}/oldrun{node}"]
        self.reboot_nodes([node])
        if not IS_CONTROL:
            self.copy_disk(node, f"old{node}")
        self.delete_disk(node)
        self.old_commands[node] = command
        self.start_node(node)
        self.wait_until_ready(NODES)

    def run_old_machines(self) -> list[int | None]:
        """Return the exit status of each old process, or None if it had to be killed after 10 s."""
        processes = []
        try:
            for node, command in self.old_commands.items():
                with open(self.root / f"old{node}.log", "ab") as log:
                    processes.append(subprocess.Popen(command, stdout=log, stderr=log))
            poll_until(lambda: all(process.poll() is not None for process in processes), 10)
            return [process.poll() for process in processes]
        finally:
            for process in processes:
                process.kill()
                process.wait()


def run_scenario() -> list[str]:
    with ReplaceableCluster() as cluster:
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", 3, shard_count=3)
        for node in REPLACED_NODES:
            cluster.check_upsert(0, "items", range(30))
            cluster.replace_machine(node)
            time.sleep(4)
        if len(REPLACED_NODES) == 1:
            cluster.kill_node(2)
            time.sleep(get_option("downtime", 3))
        cluster.check_upsert(0, "items", range(30))
        for start_index in range(START_COUNT):
            print("exit statuses of the old machines:", cluster.run_old_machines())
            time.sleep(1)
            if not poll_until(lambda: cluster.upsert_points(0, "items", range(30)) == 200, 30):
                outages = cluster.list_outages(0)
                return [f"no write succeeds 30 s after start {start_index + 1} ended: {outages}"]
        print("revocations:", [cluster.read_log(n).count("another disk or host") for n in NODES])
        return []


run_main(run_scenario)
