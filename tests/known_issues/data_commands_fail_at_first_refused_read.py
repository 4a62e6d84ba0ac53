"""`import` and `export` end at the first OVERLOADED answer to a read, and never finish.

The key has the limit of docs/guides/security.md's example, max_requests_per_s=500. The collection has
3,000 small tenants. With --control, the key has no limit.
"""

import json
import time

from harness.script import IS_CONTROL, run_script
from harness.secure_support import SecureCluster

TENANT_COUNT = 3000


def find_violations():
    with SecureCluster() as cluster:
        cluster.set_keys(
            job={"role": "read-write"} | ({} if IS_CONTROL else {"max_requests_per_s": 500})
        )
        root = cluster.root
        rows = [
            {"id": 1, "tenant": f"t{number}", "vector": [1, 1]} for number in range(TENANT_COUNT)
        ]
        (root / "items.jsonl").write_text("\n".join(map(json.dumps, rows)))
        cluster.create_collection("items", sharding_method="custom")
        cluster.check_command(0, "import", "items", root / "items.jsonl")
        cluster.command_key_name = "job"
        violations = []
        for arguments in (
            ["import", "items", root / "items.jsonl"],
            ["export", "items", root / "export.jsonl"],
        ):
            for _ in range(3):
                time.sleep(2)
                start_time = time.monotonic()
                exit_status, output = cluster.run_command(0, *arguments)
                duration_s = time.monotonic() - start_time
                if exit_status == 0:
                    break
            else:
                violations.append(
                    f"{arguments[0]} failed three times, last after {duration_s:.1f} s: {output}"
                )
        return violations


run_script(find_violations)
