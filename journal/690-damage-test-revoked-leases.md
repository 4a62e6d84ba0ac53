# 690: A damage test revoked the file leases of a paused node

**Found by** CI. `payloads_on_disk_exceed_the_memory_and_survive_damage` normally takes 25 s. Once its executable took
892 s, and the node then reset a connection.

**Cause.** Journal 641 made the test pause the node while it damages the files. For up to 200 ms after a load, a node
still has a read lease on each file. A paused node cannot release them, so each `open` for writing waited 45 s for the
kernel. The resumed node aborted, as docs/snapshots.md says it must. The test was wrong.

The first guess, an abort at the memory limit, did not explain the duration. 15 plain runs passed. Restarting the node
until a pause caught it with 17 leases took 74 attempts, and `/proc/locks` then showed the test waiting for them.
That run took 955 s, and its node aborted.

**Fix.** The test opens the files with `O_NONBLOCK`. If one has a lease, it resumes the node and tries again. It damages
the same files and has the same assertions, and passed when a pause caught 18 leases. A test cluster now also prints its
logs if a node has exited by itself, since a test that returns an error does not panic.
