# 3042: The spilled files of replaced segments filled a follower's disk

**Found by** an independent test of the fix in [3551](3551-missed-edits-aborted-followers.md).

**Symptom.** With `--payloads-on-disk`, a follower with a shard of 159 MiB missed five passes of edits. It filled its disk of 600 MiB while it applied them, and then aborted for lack of memory, mostly at every start.

**Cause.** Only a save collected the files of segments that later edits had replaced, and no save runs within a batch of entries.

**Fix.** A spill first removes the files that nothing pins.

**Tests.** `spilled_files_of_replaced_segments_are_removed_without_a_save`, and the tester's script on real processes.
