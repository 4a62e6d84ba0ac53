"""No backup starts in a store that meets the documented requirements, but answers `If-None-Match` with 501.

The script also passes if the error names the missing feature. The control's store has conditional puts.
"""

import re

from harness.cluster import Cluster
from harness.object_store_mock import ObjectStore
from harness.script import FIRST_PORT, IS_CONTROL, run_script


def refuse_conditional_put(request):
    if request.command == "PUT" and "If-None-Match" in request.headers:
        return 501, "NotImplemented"
    return None


def find_violations():
    violations = []
    with ObjectStore(FIRST_PORT + 50) as store, Cluster() as cluster:
        if not IS_CONTROL:
            store.find_error = refuse_conditional_put
        cluster.create_collection("articles")
        cluster.upsert_points("articles", range(100))
        for arguments in (
            ["backup", "articles", "s3://backups/manual"],
            ["continuous-backup", "start", "articles", "s3://backups/points"],
        ):
            exit_status, output = cluster.run_command(0, *arguments)
            if exit_status != 0 and not re.search(
                "if-none-match|conditional", output, re.IGNORECASE
            ):
                violations.append(f"{arguments}: {output}")
    return violations


run_script(find_violations)
