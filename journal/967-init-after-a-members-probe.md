# 967: `cluster init` ignored a member's probe

## Problem

Found while examining [493](493-init-with-one-join-address.md) again, which the independent tests of consensus and of the operator's tools had shown. The only
join address started with an empty disk and another name. `cluster init` created a second cluster while the members were probing that node.

## Cause

`init` waited 3 s for a member's probe, but only a completed join stopped it. A node does not join a cluster that lacks its name, or
whose member does not answer in turn.

## Fix

With one join address, a single probe from a member refuses `init` until the node restarts. The error names the member.
To reuse the address for a new cluster, remove it from the old one first.

## What cannot be decided

If every member is stopped, paused or cut off, no probe arrives. The wiped node then has the arguments, files and messages of a new
one-node cluster, so it does whatever that does.

| Option | Why it was rejected |
|---|---|
| A longer wait | It delays every one-node cluster, and the members can be down for longer. |
| Refuse a node that lists itself in `--join` and finds no other | The manuals of both releases allow that for one node. A first node without `--join` would still have the bug. |
| The new cluster stops when a member of the old one reaches it | It has acknowledged writes by then, and a forgotten machine could stop a deliberate reinstallation. |

`init_creates_second_cluster.py` remains. Three join addresses prevent it.

## Tests

`init_on_the_only_seed_is_refused_once_a_member_has_contacted_it`.
