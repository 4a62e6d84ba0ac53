"""Commands report that a collection does not exist, or was deleted, when they get its alias.

`import` is a write, so it must succeed. The others may refuse an alias if the error says so.
The control passes the collection's own name.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script
from harness.tenant_collection import NAME, create_collection, upsert_points

ALIAS = "current"


def find_violations():
    with Cluster() as cluster:
        create_collection(cluster)
        upsert_points(cluster, "acme", [1])
        action = {"create_alias": {"alias_name": ALIAS, "collection_name": NAME}}
        cluster.call(0, "POST", "/collections/aliases", {"actions": [action]})
        cluster.check_command(0, "backup", NAME, cluster.root / "backups")
        cluster.check_command(0, "restore", cluster.root / "backups", "--collection=before")
        name, path = NAME if IS_CONTROL else ALIAS, cluster.root / "items.jsonl"
        cluster.check_command(0, "export", name, path)

        violations = []
        for arguments in (
            ["import", name, path],
            ["reshard", "status", name],
            ["restore-items", name, "--from=before", "--tenant=acme"],
            ["backup", name, cluster.root / "backups"],
        ):
            exit_status, output = cluster.run_command(0, *arguments)
            if exit_status != 0 and (arguments[0] == "import" or "alias" not in output):
                violations.append(f"{arguments[0]} ended with {exit_status=}: {output}")
        return violations


run_script(find_violations)
