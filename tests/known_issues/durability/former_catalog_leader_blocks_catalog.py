"""After `force-rejoin --catalog`, a drained former catalog leader wins the election, but never acts as the catalog's leader.

`--control` leaves the former voter stopped. `--follower` drains a catalog follower instead.
"""

import re
import sys
import time

from cluster_harness import IS_CONTROL, Cluster, poll_until, run_main, wait_until

NODES = list(range(5))


def run_scenario():
    with Cluster(rack_count=5, join_nodes=NODES) as cluster:

        def find_leader(node):
            match = re.search(r"catalog leader: n(\d)", cluster.format_status(node))
            return match and match[1]

        def list_voters(node):
            return [
                int(n)
                for n in re.findall(
                    r"^catalog +n(\d) +(?:leader|follower)", cluster.format_status(node), re.M
                )
            ]

        cluster.initialize_cluster(NODES)
        time.sleep(2)
        former = (int(wait_until(lambda: find_leader(0))) + ("--follower" in sys.argv)) % 5
        other = (former + 1) % 5
        cluster.kill_node(former)
        wait_until(lambda: cluster.run_command(other, "cluster", "drain", f"n{former}")[0] == 0)
        wait_until(lambda: len(list_voters(other)) == 3)
        time.sleep(3)
        voters = list_voters(other)
        (intact,) = set(NODES) - set(voters) - {former}
        print(f"former={former} voters={voters} intact={intact}")
        for n in voters:
            cluster.kill_node(n)
        for n in voters:
            cluster.delete_disk(n)
            cluster.start_node(n)
        if not IS_CONTROL:
            cluster.start_node(former)
        time.sleep(6)
        for _ in range(4):
            print(
                cluster.run_command(
                    intact, "cluster", "force-rejoin", "--catalog", "--accept-data-loss"
                )
            )
            if poll_until(lambda: find_leader(intact), 6):
                return []
        print(cluster.format_status(intact))
        print(
            "creation:",
            cluster.send(
                intact, "PUT", "/collections/new", {"vectors": {"size": 2, "distance": "Euclid"}}
            ),
        )
        cluster.kill_node(former)
        print(
            "leader after stopping the former voter:", poll_until(lambda: find_leader(intact), 15)
        )
        return ["the catalog has no leader after four overrides, although every node runs"]


# The election is a race, which the former voter wins in about one attempt of four.
run_main(lambda: next(filter(None, (run_scenario() for _ in range(6))), []))
