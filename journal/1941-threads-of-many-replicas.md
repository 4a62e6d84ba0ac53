# 1941: The threads of many replicas under RLIMIT_DATA

**Problem.** A node with 200 shards under an `RLIMIT_DATA` of 512 MiB aborted at a restart ([1880](1880-memory-of-transfers.md)). Each replica that opens, restores, applies or saves
takes a thread of tokio's blocking pool, which starts up to 512. Each cold restore also started eight threads to read ahead.

| Option | Outcome |
|---|---|
| Fewer replicas start at a time | It leaves the writes that reach all shards at once, and a replica that waits for a leader would delay the others. |
| Only semaphores | tokio starts a thread whenever none is idle yet, and so exceeds them on busy cores ([1121](1121-thread-stacks.md)). |
| Only `max_blocking_threads` | Replays that wait for a save could take every thread from that save. |
| **Both** | Chosen |

The pool has one thread for each 32 MiB of the resource limit, from 8 to 512. Applies and restores take at most a third of it. A capture takes no permit, but waits only for its own replica's apply,
so captures block at most another third. Saves take at most a quarter, and one further thread each. All restores share eight threads that read ahead.
Without a resource limit the pool is as before, and 171 replicas can apply at once.

**Cost.** Under a small limit, a few long restores delay the applies of the node's other replicas.

**Test.** `node_with_a_resource_limit_restarts_many_shards_on_few_threads` replaces the skipped script. It uses one node, since creating 200 shards on three timed out on few cores, and also asserts the bound on the threads.
The script itself, with three nodes and three restarts, ran twice with each build in turn. The old build refused a write with `MEMORY_FULL` both times, without aborting, and the new one passed both.
The new test was not run on the old build.
