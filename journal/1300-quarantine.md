# Quarantine instead of merging after force-rejoin

## Problem

Release 0.3.0 merged the remaining rows of a lost move into the newest layout. Seven reproduction scripts showed that this discarded
vectors (a target with 8 generations, or with the name redefined), hid a recreated tenant, applied a keyed retry twice, aborted a full
target, or never ended. Two earlier fixes had been reverted. A merge needs the target to have room and a compatible schema, and after a
rollback of any distance it may have neither.

## Decision

Fence, compare, and copy nothing. A tenant whose shards disagree is refused until an operator keeps one copy.

| Question | Choice | Rejected |
|---|---|---|
| How to compare shards that are read at different times | Fence the suspects on all shards, then read. A fenced state cannot change. | Reasoning about mixed reads, as 0.3.0 did: each refused plan restarted all tenants. |
| Tenants that differ only harmlessly, such as those of a wiped home shard that live elsewhere | Release them with the same steps as `keep`, if no row is deleted other than a running move's duplicates of intact shards. | Quarantining every suspect, which refuses tenants that are whole on healthy shards. |
| Stale rows on a rolled-back source whose target is intact | Quarantine | Deleting them: the disk may be from before an earlier override, and hold the only copy of other writes. |
| Concurrent commands and leaders | A random fence id, written to all shards and then read back from all | Ballots, which every shard must keep for good. An id without the second pass: two commands can each hold one shard and delete each other's copy. |
| Where the fence lives | A map in the shard state, on all shards, removed at the release | In the placement, which is never removed and changes what a declaration does. Only on the tenant's shards: a drop would then apply in part. |
| Naming a copy | A hash of its shards, partitions and item counts | An ordinal, which a second override can shift between `list` and `keep`. |
| A keyed retry after a lost declaration | Refuse keyed writes until the results from before the fence have expired | Storing the declaration's version on each shard. The router also needs the exact lost shard list, which only the ids suggest. |
| Cluster version 3 | A shard without suspects recovers. Another waits for version 4. Upgraded nodes refuse 0.3.0's reads and steps, and the override while a 0.3.0 node runs. | Letting 0.3.0 finish its merge, which can lose vectors. A second, in-memory quarantine, like the one for version 2 that this deletes. |

Apply keeps 0.3.0's steps, since its log entries must replay exactly. Nothing proposes them.

## Events

| Event during a quarantine | Effect |
|---|---|
| The tenant's move, split, deletion, payload edit or backfill | Refused, and not recorded under the write id |
| A delayed step of a move | Refused. After the release, its attempt version is too low. |
| A generation's addition or rename | Applies to all copies |
| A generation's drop | Refused on every shard |
| A keyed retry | Gets its recorded result, or the refusal. The kept layout lists the earlier ones. |
| A purge | Removes only dead rows |
| Backup, restore, a return with an empty or old disk | The fences are shard state. A second override fences the shard again. |
| A full disk, or a node at its memory limit | No step adds rows, and the admission exempts them as it does a move's other steps. |
| A tenant's API key | The steps and the listing name no tenant, so they need a key for all tenants. |
| The proxy | Passes the error on |

## Not solved

- A committed move whose target loses its disk before the source switches: the source drops its rows before any override.
- A retry whose result only the overridden shard had recorded applies again, also on a shard to which the rows have moved since.
- The fault workload has no override, so only the tests below cover this.

## Model

The model runs the real shard state machine and the real comparison, without I/O. For five series of moves it tries every
combination of log ends after the last move, and during the moves every stop with every set of shards rolled back to one instant. That is
2,079 to 4,949 rollbacks for a series, and it keeps each copy of each quarantine. Other tests stop `keep` at each call, run the opposite
`keep` before each call, and override a shard again at each entry. `TrustOverriddenShard` and `IgnoreFenceId` are its deliberate bugs.

It found one bug in the first version. A kept hidden partition can have greater item versions than any remaining shard reports, if
its source was wiped, so a later upsert lowered a version. The scan that hashes the ids now returns the greatest version too.

## Real processes

One run each, with an unoptimized build on four shared cores:

- The old scripts for a full shard, a target with 400 MiB and 64 lost moves, and 6,000 tenants that keep moving pass unchanged. The
  collection answered 0.4, 0.4 and 0.8 s after the override.
- Three replicas, six shards and 40 tenants of 3,000 items under continuous moves, continued from one node's old disk, three times: 5, 3
  and 1 tenants were quarantined, each with an unfinished move. After `keep`, every tenant had all its items.
- The runbook's procedure after a rollback across a whole re-embedding, with and without tenants. It showed that a repeated `deactivate`
  fails on the shards that have dropped the generation, which the runbook now says. It also showed that an added shard adopted the rolled-back
  shard's schema; it now takes the one with the most generations, dropped ones included.

By reading: a lost addition or rename of a generation that has been dropped since cannot be repeated, because shard 0 refuses the name.

## Found by a tester

After `keep` of an earlier copy, a keyed retry applied twice on an intact shard that the copy shared with a later layout, as after a move
from shards 0 and 1 to 0 and 2. The kept layout listed only the earlier layouts as its predecessors, on the wrong guess that the copy
contains no later write. It now lists all of them.

Journal 1480 replaces that fix, and resolves the open points about retries and generations.
