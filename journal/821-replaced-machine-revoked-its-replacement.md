# 821: A replaced machine revoked its replacement

## Problem

Found by the independent test of the operator's tools; a regression from entry 481. A machine was replaced under
its name at a new address, and later booted again. The replacement marked its intact disk as "data lost". With
another node down, the cluster stopped, and the old process did not exit.

## Cause

The old disk's copy of the catalog has its own address, so only the catalog leader checked its name. Its replicas
polled sooner. Their new incarnation revoked the replacement, and with it the leader.

## Fix

- A restarted node's replicas get no peer's address until the name is checked: by the catalog leader, or against the
  newest copy of a probe round. If that copy has another address, the node probes it, and exits if its name answers.
- Until then it announces the recorded address, and peers ignore the address of a node with an older copy. Otherwise
  they would send it the replacement's requests.

A probe round before the replicas open, as first proposed, misses a machine whose network comes up later, and adds
the probe's timeout of 1 s to each start while a node is unreachable.

## Cost and limits

Without a catalog leader, the replicas' first request waits for a probe round, or 100 ms after its first response. A node
with a new address and an older copy is found one probe later.

The old machine can still revoke its replacement if, for those 100 ms, it reaches only nodes that missed the
replacement too, or if the replacement does not answer a probe within 1 s. That costs availability, not data. The tester's
script passed in 7 of 8 runs. The other ran at a load average of 570 on 32 cores; I suspect that timeout, but kept no log of it.

## Tests

`replaced_machine_exits_without_revoking_its_replacement` (with and without markers, connected or isolated at its start) and
`replaced_machine_returns_without_a_catalog_leader_if_its_replacement_is_lost`.
