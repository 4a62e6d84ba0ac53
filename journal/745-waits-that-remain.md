# 745: The second cluster and the single voters' waits, examined again

Neither was changed. Their scripts remain in `tests/known_issues`.

## `cluster init` on the only join address

See [493](493-init-with-one-join-address.md). The wiped, rebooted node has the arguments, the files and the messages of a new
one-node cluster, so any rule that refuses the one refuses the other. A record in the runtime directory does not survive the
reboot, and would refuse a deliberate reinstallation. The members could refuse a single join address, but clusters of the
releases run with one.

## Single voters

See [502](502-single-voter-waits.md). Each wait has a second history with one restored disk, in which the running nodes have
the same files and resuming loses acknowledged writes. Only a restriction of that history can remove the wait.

| Wait | Restriction that would remove it | Why it was rejected |
|---|---|---|
| A shard, while one of three nodes stays down after a power loss | A single voter moves only after every voter of the catalog has stored the move. | No such shard could be drained or replicated while a catalog node is down. The catalog needs the same `cluster recover` after this failure anyway. |
| The catalog, while the second of two nodes is down | The catalog never moves to the second node. | The first node could not be replaced. |
| The last node of a shrunk cluster | The address of a removed node is never used again. | A StatefulSet reuses its addresses. |
