# 1071: The first index of a process took 160 MiB of `RLIMIT_DATA`

**Found by** the script of journal 1066, after that fix. One admitted restore of 106 MiB left nothing of a limit of 300 MiB.

**Cause.** Each of an index's five column widths has a pool, which mapped 32 MiB for its first chunk. `RLIMIT_DATA` counts
untouched pages, and no estimate included them. The first write to an empty node mapped as much.

**Fix.** A pool's regions start at 4 MiB, and double up to 32 MiB. The first write then maps 20 MiB.

**Still open.** That restore still leaves its nodes full under `RLIMIT_DATA`, although none aborts. The estimate is of
resident memory, and the restore mapped 295 MiB: 128 for the pools, and 66 for the stacks of 33 new threads.

**Cost.** Three more mappings for each large pool. The effect on speed was not measured.

**Test.** `regions_grow_with_the_use_of_their_pool`.
