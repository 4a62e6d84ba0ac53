# 121: The exit of a killed node

## Problem

Writes resumed 93 to 146 ms after the leader was killed (journal 110). The target is 100 ms.

Linux frees a process's memory before it closes its sockets (047), so nobody notices the kill until
then. These are single measurements on a busy 32-core AMD EPYC virtual machine, without LTO.

| Node | Huge pages, MB | Small pages and mapped files, MB | Exit, ms | Writes resume, ms |
|---|---|---|---|---|
| 3 M rows, freshly loaded | 2,380 | 250 | 64 | 101 |
| 1 M rows, freshly loaded | 870 | 120 | 35 | 89 |
| 1 M rows, restarted; three kills | 300–420 | 620–710 | 31, 40, 41 | 55, 64, 75 |

The heap has been in small pages since jemalloc (093), which is the likely cause of the regression. We
did not bisect it, because the third row shows that no allocator setting would be enough. A restarted
node maps its files in small pages, and a shard of 768 dimensions is six times as large.

## Options

| Option | Defect |
|---|---|
| The heap in huge pages | Mapped files remain, and the page faults of journal 101 return. |
| A thread with its own descriptor table, whose socket closes early | Tells the followers, but the clients' writes still wait on the dead connection. |
| A small process that shares the descriptor table, and closes the sockets | If it is slow, the ports and the directory lock outlive the node, and a restart fails. |
| **A process that shares the address space, and exits after the node** | `ps` shows the memory twice. |

Only the last was built. Journal 047 had rejected it for that defect. Cgroups and `/proc/meminfo` count
the memory once, and the manual explains the second process. If both are killed together, as by the
out-of-memory killer, the failover is at worst as slow as before.

## Result

The node's process now exits in 1.5 to 5 ms, at 0.7 M rows and at 3 M. Journal 122 has every run.

What remains is the election. In one trace it took 22 ms: 6 ms of deliberate delay, and three syncs of a
vote, one after the other.
