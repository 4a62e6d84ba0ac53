"""A catalog of five voters stays down with three of them running, if the demoted one has the longest log.

Trigger: the demoted voter returns, and three followers crash before they store the next entry. The leader
and one of them are then lost.
Cause: the demoted voter can neither lead nor vote for a shorter log (journal 981 and 1132).
--control starts the demoted voter only after the leader's failure.
"""

import resource
import signal
import time

from harness.cluster import Cluster, get_node_number
from harness.script import IS_CONTROL, poll_until, run_script, wait_until

NODES = list(range(5))


def get_catalog_replicas(cluster: Cluster, node: int) -> dict[int, dict]:
    """Return the catalog replica of each node that answers, by node number."""
    return {
        get_node_number(entry): entry["catalog_replica"]
        for entry in (cluster.get_status(node) or {}).get("nodes", [])
        if entry.get("catalog_replica")
    }


def find_leader(cluster: Cluster) -> list[int]:
    """Return the catalog's leader once all five voters serve, and otherwise an empty list."""
    replicas = get_catalog_replicas(cluster, 0)
    serving_count = sum(replica["phase"] == "serving" for replica in replicas.values())
    leaders = [node for node, replica in replicas.items() if replica.get("is_leader")]
    return leaders if serving_count == len(NODES) else []


def crash_at_next_write(cluster: Cluster, node: int) -> None:
    """Make the kernel end the node's process with SIGXFSZ, and without a core file."""
    for limit in (resource.RLIMIT_CORE, resource.RLIMIT_FSIZE):
        resource.prlimit(cluster.processes[node].pid, limit, (0, 0))


def find_violations() -> list[str]:
    with Cluster(node_count=len(NODES), rack_count=len(NODES)) as cluster:
        leader = wait_until(lambda: find_leader(cluster), description="catalog leader")[0]
        demoted, lost, *followers = (node for node in NODES if node != leader)
        cluster.signal_node(demoted, signal.SIGSTOP)
        wait_until(
            lambda: get_catalog_replicas(cluster, leader)[followers[0]].get("demoted_node_id"),
            description="demotion",
        )
        time.sleep(1)
        for node in (lost, *followers):
            crash_at_next_write(cluster, node)
        if IS_CONTROL:
            cluster.kill_node(demoted)
        else:
            # The leader appends the end of the demotion once the voter answers.
            cluster.signal_node(demoted, signal.SIGCONT)
        time.sleep(3)
        for node in (leader, lost, *followers):
            cluster.kill_node(node)
        for node in (*followers, demoted) if IS_CONTROL else followers:
            cluster.start_node(node)
        is_serving = lambda: any(
            replica["phase"] == "serving" and replica.get("is_leader")
            for replica in get_catalog_replicas(cluster, followers[0]).values()
        )
        if poll_until(is_serving, 40):
            return []
        print(cluster.format_status(demoted))
        cluster.run_command(demoted, "cluster", "recover", "--no-disk-restored")
        wait_until(is_serving, description="catalog leader after `cluster recover`")
        return ["three of five catalog voters ran for 40 s, and needed `cluster recover`"]


run_script(find_violations)
