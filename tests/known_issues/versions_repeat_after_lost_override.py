"""Item versions repeat after a `force-rejoin` that loses an earlier one.

Promise: docs/internals/rejoin.md: after the override, "item versions do not repeat".
Trigger: three overrides within 71 minutes, of which the third continues from a disk that predates the second.
Cause: the first override puts the version offset 2^32 microseconds ahead of the clock, so the
clock no longer separates the next two, and both add the same gap to the same offset.
`--control` omits the first override.
"""

from harness.cluster import Cluster
from harness.override_support import (
    describe_repeated_versions,
    lose_majority_and_override,
    save_disk,
    write_revisions,
)
from harness.script import IS_CONTROL, run_script


def find_violations() -> list[str]:
    with Cluster() as cluster:
        cluster.create_collection("c")
        cluster.upsert_points("c", [1])
        if not IS_CONTROL:
            lose_majority_and_override(cluster)
        cluster.upsert_points("c", [2])
        save_disk(cluster, 0, "saved-disk")
        lose_majority_and_override(cluster)
        lost_texts = write_revisions(cluster, "lost")
        lose_majority_and_override(cluster, "saved-disk")
        return describe_repeated_versions(lost_texts, write_revisions(cluster, "new"))


run_script(find_violations)
