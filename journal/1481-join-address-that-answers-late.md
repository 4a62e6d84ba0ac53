# A join address that answers late

## Problem

Journal 1360 holds the cluster at version 3 while a node's `--join` lists only itself, and counts an address that does not answer as another
node's. A tester gave a node an alias of itself that answered 3 s after its start. The node reached the leader and stopped probing, so the
version rose. When another node stopped, it probed again, recognized the alias and exited, which left one of three nodes.

## Decision

| Question | Choice | Rejected |
|---|---|---|
| When may the version rise | Once a join address is another node's in the catalog, or has answered as another process. The node probes until then. | Treating an unanswered address as missing everywhere: a node whose only peer in `--join` is dead would keep its replacement from joining, and `force-rejoin` from raising the version. |
| When does the node exit | Only for what its first probes show | Whenever it learns the alias. The exit only makes the operator correct `--join`, and is not worth a running node. |

The tester's script passes with and without its trigger (one run each).
