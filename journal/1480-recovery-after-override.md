# Keyed retries, schemas and upgrades after force-rejoin

A tester ran real processes against the quarantine of journal 1300. Each problem below has a script that failed with its trigger and
passed without it. All four scripts pass now, with and without the trigger (one run each, unoptimized build).

## A retry applied twice on an intact shard

A tenant was deleted with a key on shard 0, got 40 new items and moved to shard 1. After the loss of shard 0, the retry deleted them.
A result and its effect share a log entry, so an effect outlives its result only through a move or a lost declaration.

| Option | Verdict |
|---|---|
| Copy the results with the rows | Needs a rewrite of deduplication, whose records are by client and not by tenant. |
| Refuse keyed writes in the whole collection for 16 minutes | Stops tenants that never touched the overridden shard. |
| Refuse them if an earlier layout has an overridden shard | That flag is cleared before the operator runs `keep`. |
| Refuse them unless the kept copy is the newest, and every shard of each earlier layout has switched or is frozen for the next | Chosen. It reads only fenced state. |

The rule is conservative: the home shard alone knows when a layout's results expired, and it may be the lost one. It also covers the
case at the end of journal 1300, so that fix is deleted. The model now checks, for every rollback and every kept copy, that keyed writes are
refused if a served item comes from a lost entry.

## A rolled-back shard kept its old schema

The runbook had the operator repeat the changes. An addition repeated without `--model` applied on shard 0 alone, and the shards then
differed for good. A rename or an addition of a generation that had been dropped since could not be repeated at all.

| Option | Verdict |
|---|---|
| Compare an addition with all shards first | Fixes only the first case, and the operator still reconstructs the commands. |
| Adopt an intact shard's schema, as an added shard does | Drops generations that hold the only vectors of old rows. |
| Merge: names are never reused, so renames, additions and drops are a union over all shards | Chosen. A dropped generation stays while it has vectors. |

Default activations, payload indexes and the policy can be reversed, so they have no union, and follow one shard. One leader sends the step to
all overridden shards. If each recovered only its own, two shards that had lost the same change would briefly differ, and their common tenants
would be quarantined.

No shard records which dropped generation was the first. An unnamed generation with vectors gets the lowest dropped name, which after two
re-embeddings can be the wrong one. All other shards refuse that name, and the operator's next step is to drop it.

A tester showed that this mixes models: after unnamed, "minilm", "e5" and "gte", a query of "e5" got minilm's vectors, and an upsert added
e5's beside them. Such a shard now keeps its generations. A new name such as "recovered" was rejected, because the other shards would lack it
among their dropped names for good. Recording the first name at its drop would not cover drops before cluster version 4.
A restore made the same guess, as in 0.3.0. It repairs all shards, so there the generation does get a new name.

| Event | Effect |
|---|---|
| A delayed or repeated step | It names the override's epoch, and has no effect after that recovery. |
| A move or a quarantine | The step changes no row. A move that involves the shard is fenced next. |
| A concurrent change to all tenants | The overridden shard refuses it, so its caller repeats it. |
| A full disk or memory | The step is exempt. The build of a payload index reserves its own memory. |
| Backup, restore, purge, an empty or old disk | It sets only existing state. |
| A tenant's API key | The request names no tenant, so it needs a key for all. |
| Cluster version 3 | Refused, and the shard waits for version 4. |

## An override during an upgrade never ended

With three nodes and three replicas, a lost node cannot be removed, so the version stayed 3 and the whole collection refused requests.
A quarantine that version 3 can store was rejected in journal 1300. The operator has already given up the missing nodes, and a node of
0.3.0 must not return to merge moves, so the override now raises the version without them. It does not fail without a catalog leader,
since overrides worked without one before. My first version raised it before the override. A tester showed that a command which overrode
nothing then made a paused node of 0.3.0 exit. It now needs an overridden replica, or a shard that has yet to recover.

## A committed move whose target loses its data

The target has its hidden partition in its Raft log before the home shard commits. Losing it takes a majority of the target's disks, which is
outside the fault model. Switching the targets before the sources would gain nothing: the same loss just after the move has the same result.
