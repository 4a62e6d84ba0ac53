"""With clocks that were reset to 1970, `force-rejoin` skips the recovery of the shard.

Promise: docs/internals/rejoin.md: after the override, "item versions do not repeat", and a shard
compares its tenants before it serves.
Trigger: the nodes start with their clocks at 1970-01-01, as after the loss of the hardware clock.
Cause: an override epoch below 65,536 is taken for one of a release before 0.3.0, and is never pending.
`--control` sets the clocks to 1971. Needs libfaketime.
"""

import glob
import time

from harness.cluster import Cluster
from harness.override_support import (
    describe_repeated_versions,
    lose_majority_and_override,
    save_disk,
    write_revisions,
)
from harness.script import IS_CONTROL, SetupError, run_script

SECONDS_PER_YEAR = 365 * 24 * 3600


def find_violations() -> list[str]:
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise SetupError("libfaketime is not installed")
    with Cluster() as cluster:
        cluster.create_collection("c")
        cluster.upsert_points("c", [1])
        save_disk(cluster, 0, "saved-disk")
        lost_texts = write_revisions(cluster, "lost")
        offset_s = int(time.time()) - 60 - IS_CONTROL * SECONDS_PER_YEAR
        cluster.launcher = ["env", f"LD_PRELOAD={libraries[0]}", f"FAKETIME=-{offset_s}"]
        cluster.launcher += ["FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
        lose_majority_and_override(cluster, "saved-disk")
        return describe_repeated_versions(lost_texts, write_revisions(cluster, "new"))


run_script(find_violations)
