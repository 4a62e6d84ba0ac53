# 696: A rolling restart continued beside a replica that could not vote

**Found by** the independent test of other systems' bug reports, which froze a follower's volume, and by the review of
the journal.

**Causes.** `/readyz?full=true` tested only that replicas serve, which needs no disk. The StatefulSet probed plain
`/readyz`, which ignores stalled replicas.

**Fix.** `?full=true` fails while a log write has been pending for 2 s, and `RaftvecDiskStalled` reports that. The
StatefulSet probes `?full=true`. A startup probe alone was rejected, because the disruption budget reads only
readiness. Free space below the reserve does not fail the probe: all disks fill together, and deletes must still arrive.

**Cost.** On Kubernetes, a shard that waits for an operator takes its pods out of the Service (journal 157).

**Limit.** A hung disk is noticed only once something is written.

**Tests.** `follower_with_a_hung_disk_is_not_fully_ready`, `test_readiness_probe_waits_for_stalled_replicas`.
