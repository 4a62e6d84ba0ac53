"""A backfill from files skips an item whose counter changes in every round, so `v2` stays inactive.

The job names its embedded field on each line if the import accepts that. The control edits nothing.
"""

import json

from harness.cluster import Cluster
from harness.move_support import NAME, C, R, create_tenant_collection, upsert_points
from harness.script import IS_CONTROL, run_script

ROUND_COUNT = 5


def import_vectors(cluster, path, rows, names_fields):
    lines = []
    for row in rows:
        line = {key: row[key] for key in ("id", "tenant", "version")} | {"vector": {"v2": [1, 2]}}
        if names_fields:
            line["embedded_fields"] = {"text": row["payload"]["text"]}
        lines.append(json.dumps(line) + "\n")
    path.write_text("".join(lines))
    return cluster.run_command(0, "import", NAME, path, "--backfill")[0] == 0


def find_violations():
    with Cluster() as cluster:
        create_tenant_collection(cluster, {"v1": {"size": 2, "distance": "Dot"}})
        points = [{"id": i, "vector": {"v1": [1, 1]}, "payload": {"text": "a"}} for i in range(100)]
        upsert_points(cluster, "acme", points)
        cluster.call(0, "PUT", f"{R}/generations/v2", {"size": 2, "distance": "Dot"})
        for round_index in range(ROUND_COUNT):
            path = cluster.root / f"missing-{round_index}.jsonl"
            cluster.check_command(0, "export", NAME, path, "--missing", "v2")
            rows = list(map(json.loads, path.read_text().splitlines()))
            if not IS_CONTROL:
                edit = {"shard_key": "acme", "points": [7], "payload": {"view_count": round_index}}
                cluster.call(0, "POST", f"{C}/points/payload", edit)
            if not import_vectors(cluster, path, rows, names_fields=True):
                import_vectors(cluster, path, rows, names_fields=False)
            exit_status, output = cluster.run_command(0, "generation", "activate", NAME, "v2")
            if exit_status == 0:
                return []
        return [f"the activation fails after {ROUND_COUNT=}: {output}"]


run_script(find_violations)
