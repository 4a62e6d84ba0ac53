# 1243: The upgrade test took a cancelled load for a repair

**Found by** repeated runs on a loaded machine: `rolling_upgrade_can_skip_a_release` failed once, for a repair in a node's log.

**Cause.** The test was wrong. It starts release 0.1.0 in an upgraded cluster, and expects it to exit. If the exit cancels the load of a snapshot,
that binary logs a repair with the reason "the replica is stopping". The current code does not.

**Fix.** After a refused start, the test removes lines with that reason from the log. Every other line of that start, and every line of the
current release, is checked as before.
