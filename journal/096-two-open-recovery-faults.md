# 096: Two open recovery faults

## A shard without a leader after two disk faults

Entry 015 left one case to the operator override. One replica has an empty disk. The second has the
longest log, trimmed, and no readable snapshot. The third holds the trimmed entries, but never learned
that they are committed, so it cannot apply and save them.

This is not inherent. Only committed entries are trimmed, and two logs with the same log id are
identical up to it. The snapshot request now carries the trimmed log id instead of its index, and a
peer that holds that id and hears no leader adopts it as its commit position.

| How the peer's Raft learns it | Assessment (only the last was built) |
|---|---|
| A synthetic append request | It needs a leader's vote, and would renew that leader's lease. |
| Write the position while Raft runs | It races with a truncation after an override. |
| Restart the instance, and check and write the position while Raft is stopped | Costs one reload, in a shard that is unavailable anyway. |

What remains is inherent: if the third replica lacks the entry, both copies of an acknowledged write
are gone, and only an operator may accept that.
`only_intact_replica_learns_a_commit_from_the_damaged_one_if_it_has_the_entry` covers both outcomes.
It timed out before the change.

## A transfer after a short outage

Entry 033 suspected the log pin. It advanced on every successful response, while openraft advances
only on the outcomes that the pipeline yields, in order and up to the first failure. The leader trims
exactly to the pin, so a lead of one entry makes openraft offer a snapshot. Two tests reproduce that:

| The follower crashes | Fetched before | After |
|---|---|---|
| after answering a later request, and before answering the earlier one | 9.0 MB | 0 |
| between the parts of a paced request, of which only the last has an outcome | 10.4 MB | 0 |

The pin now advances where the pipeline yields an outcome. The first case has a short window, which
fits one occurrence in all the restart runs. The node logs of that run were not kept, so it is the
likely cause and not a proven one. The second has a window of seconds on a slow link.

A wrong guess: the comparison had paused that cluster for 100 s just before, and one link step across
the pause would have inflated the planner's link rate enough to choose a transfer. But that rate is
computed from a count of rows, not from a clock.

## A second reading of two commits

Nobody but their author had read `f12c4a7` (ids of an edit are checked in its log entry) and `07e831d`
(alternative values of one key are merged). Reading them found no wrong answer. One case is awkward,
and was not run: an edit that spans shards gets 404, the missing item is then created, and the edit is
repeated with the same `Idempotency-Key`. One shard returns its recorded refusal and the others apply
their parts, so the answer is 504, "partly applied". A new key completes the edit.
