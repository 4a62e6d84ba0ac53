# 1066: Concurrent restores were admitted against the same memory

**Found by** the independent test of the operator's tools. Four restores ran at once, of which one fitted. Every node
used 470 of 300 MiB, or aborted under `RLIMIT_DATA`.

**Cause.** The command and the receiving node checked the available memory, and reserved nothing (journal 525).

**Fix.** The command calls `ReserveRestoreMemory` on each voter, in order of node ids, and undoes that after a refusal.
A replica holds its reservation until it has loaded its snapshot or is deleted. A restart ends it, so the command repeats
the call before it starts each shard. A load no longer keeps index files in memory that is reserved.

The first version added it to the reservations of writes. A leader compares their sum with its followers' reports,
which exclude the restore already, so it counted twice and stopped all writes. It now has its own total.

A reservation that ends with the command's connection was rejected: followers load a started shard without the command.

**Cost.** An unfinished restore holds its memory until it is resumed or deleted. A shard counts twice while it loads, so
writes near the limit can get `OVERLOADED` meanwhile.

**Limits.** The command of an earlier release reserves only on the node that receives a shard. A follower that restarts
after its shard has started loads it without a reservation, as any recovering replica does.

**Test.** `restore_holds_its_memory_until_it_is_loaded_or_deleted`.
