"""A replaced machine at a new address takes its name back from a replacement that pauses for 8 s.

Promise: docs/internals/rejoin.md: it does so only after the replacement has not answered for 30 s.
Trigger: the replacement has the old machine's former address.
Cause: the catalog records only addresses, so this looks like an address change (journal 1099).
`--control` gives the replacement a new address too.
"""

import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

PAUSE_S = 8


def find_violations() -> list[str]:
    with Cluster() as cluster:
        cluster.create_collection("c", shard_number=2)
        cluster.cut_power([1])
        replacement = 5 if IS_CONTROL else 1
        cluster.start_node(replacement, identity=1, machine=5)
        cluster.wait_until_ready([0, 2, replacement])
        time.sleep(3)
        cluster.signal_node(replacement, signal.SIGSTOP)
        cluster.start_node(6, identity=1, machine=1)
        time.sleep(PAUSE_S)
        cluster.signal_node(replacement, signal.SIGCONT)
        time.sleep(PAUSE_S)
        exit_status = cluster.processes[replacement].poll()
        return [] if exit_status is None else [f"the replacement exited with {exit_status=}"]


run_script(find_violations)
