"""`restore` silently selects an older backup if the newest is renamed to ID-label.backup. The control renames none."""

from operator_cluster import IS_CONTROL, Cluster, run_check


def find_problems():
    with Cluster(1) as cluster:
        directory = cluster.root / "b"
        cluster.call("PUT", "/collections/c", {"vectors": {"size": 2, "distance": "Dot"}})
        for item_id in (1, 2):
            cluster.call(
                "PUT", "/collections/c/points", {"points": [{"id": item_id, "vector": [1, 1]}]}
            )
            cluster.run_checked("backup", "c", directory)
        if not IS_CONTROL:
            newest = max(directory.glob("*.backup"))
            newest.rename(directory / f"{newest.stem}-before-migration.backup")
        print(cluster.run_checked("restore", directory, "--collection", "r"))
        return (
            []
            if 2 in cluster.read_items("r")
            else ["the restore lacks item 2 of the newest backup"]
        )


run_check(find_problems)
