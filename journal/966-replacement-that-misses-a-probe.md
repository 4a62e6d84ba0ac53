# 966: A replaced machine took its name back after one missed probe

## Problem

Found by the independent test of the operator's tools, and left open by [821](821-replaced-machine-revoked-its-replacement.md). A replaced machine
started while its replacement was slow. The replacement then rejoined as "data lost", or exited.

## Cause

- One probe of 1 s decided that the replacement was gone, on the old machine and on the catalog leader.
- The old machine saved the newer copy of the catalog. At its next start, that looked like a change of its own address.
- Two old machines completed each other's check, and then polled peers whose copies they had not seen.

## Fix

A node knows that it was replaced if its record has an address that is neither its own nor the one on its disk. It then does not
register, contact other replicas, begin to serve, or save that copy, until the replacement has missed all probes for 30 s.
Before it registers, it compares its copy with the leader's. Without a leader, its replicas contact a peer only after that peer has
compared copies with it. That applies to eight peers, so that the probes do not grow with the cluster.

Exiting without a timeout was rejected: the old disk may hold the only replica of a shard.

## Cost and limits

Each start sends one more probe. Going back to a replaced machine takes 30 s longer, as does a start from a restored disk whose
node has changed its address twice. A replacement that is silent for 30 s counts as lost, like any unreachable node whose name another
machine takes. A peer that missed the replacement cannot report it.

## Tests

`replaced_machine_waits_for_a_replacement_that_misses_probes` and `two_replaced_machines_that_reach_each_other_first_revoke_nothing`.
