# 3102: A repair loaded a snapshot that `force-rejoin` had given up

## Problem

Found by an independent test of replication. A replica with damaged manifests repaired itself while the replica that had missed an override
returned. It loaded that replica's snapshot and replayed its own log on top. All three ended with the wrong state, and the status showed nothing.

## Cause

A download took the offer with the greatest index, and the history that was given up was the longer one. `align_log` then took
`committed >= snapshot_id` as proof that the log continues the snapshot.

The download for a leader's offer had the same fault, which no report listed: an empty replica installed the returning replica's snapshot.

## Fix

`Group::fetch_snapshot` takes a `RequiredHistory` in place of a minimum index, and the fetcher ignores the other offers before it downloads anything.

| Caller | Accepts |
|---|---|
| A repair | A log id that is in the local log, or that follows the committed one without an override between it and the local vote |
| A leader's offer, and the override's copy of a read replica | A log id at or after the requested one. If the offer predates an override, only the leader is asked. |

## Options that lost

- **Checking after the download.** The next attempt would resume the same snapshot.
- **Asking only donors whose vote has the new epoch.** A replica adopts the term of a vote request before a leader contradicts its log.
- **Accepting only the offered log id, if it predates the override.** Donors offer their newest snapshot, so a leader that saved again before its first commit would never be followed.

## Cost

One read of a log entry for each offer in a repair. After an override, a copy has one donor until the leader's next snapshot.

## Test

`repair_loads_no_snapshot_of_an_overridden_history` and `empty_replica_installs_no_snapshot_of_an_overridden_history`. Both also check that they fail with the
mutation `FetchSnapshotOfAnyHistory`.
