"""While the catalog has no leader, `force-rejoin` creates an empty shard although a running former voter has an intact log.

The former voter then deletes that log. `--control` overrides the catalog first.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, poll_until, run_main, wait_until

NODES = list(range(5))


def run_scenario():
    with Cluster(rack_count=5, join_nodes=NODES) as cluster:
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", 3)
        cluster.check_upsert(0, "items", [1, 2, 3])
        former = cluster.wait_for_placement(0, "items", 3)[0][0]
        other = (former + 1) % 5
        time.sleep(1)
        cluster.kill_node(former)
        wait_until(lambda: cluster.run_command(other, "cluster", "drain", f"n{former}")[0] == 0)
        voters = wait_until(
            lambda: (
                (p := cluster.get_placement(other, "items"))
                and former not in p[0]
                and len(p[0]) == 3
                and p[0]
            )
        )
        time.sleep(2)
        (intact,) = set(NODES) - set(voters) - {former}
        print(f"former={former} voters={voters} intact={intact}")
        for n in voters:
            cluster.kill_node(n)
        for n in voters:
            cluster.delete_disk(n)
            cluster.start_node(n)
        cluster.start_node(former)
        time.sleep(10)
        print(cluster.format_status(intact))

        def override_catalog():
            print(
                cluster.run_command(
                    intact, "cluster", "force-rejoin", "--catalog", "--accept-data-loss"
                )
            )
            return poll_until(
                lambda: (
                    "catalog leader: n" in (text := cluster.format_status(intact))
                    and "leader: none" not in text
                ),
                5,
            )

        def override_shard():
            print(
                cluster.run_command(
                    intact, "cluster", "force-rejoin", "--collection=items", "--accept-data-loss"
                )
            )
            return poll_until(lambda: cluster.read_point_ids(intact, "items") is not None, 5)

        for override in (
            (override_catalog, override_shard) if IS_CONTROL else (override_shard, override_catalog)
        ):
            wait_until(override, 40, override.__name__)
            time.sleep(3)
        ids = cluster.read_point_ids(intact, "items")
        print(
            "ids:",
            ids,
            "| former voter's log:",
            [
                line[11:]
                for line in (cluster.root / f"n{former}.log").read_text().splitlines()
                if "deleted a replica" in line
            ],
        )
        return (
            []
            if ids == {1, 2, 3}
            else [
                f"the shard has ids {ids}, although the running node n{former} had an intact log with 1, 2 and 3"
            ]
        )


run_main(run_scenario)
