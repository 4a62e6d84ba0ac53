# 492: A forked leader's snapshot replaced the only correct copy

## Problem

Known from reading the code, and shown by the independent test of consensus. A false statement to `cluster recover`
forked a log. The replica with the only copy of 20 writes returned after the fork had been trimmed, and installed
the leader's snapshot over them.

## Cause

A follower finds a contradiction only in log ids at or below its commit index. An offer had one log id, a later one.

## Fix

Each replica stores the first log id of the last 8 terms that it has applied, and an offer carries them in a trailing
field. They are recorded at apply, not at append: an overwritten entry would otherwise stop a correct follower.

## Cost and limits

About 50 bytes in each log batch. A fork stays undetected if it began more than 8 terms ago, within one term, or
before the snapshot from which the leader started.

## Tests

`contradicted_replica_installs_no_snapshot_of_the_other_history`.
