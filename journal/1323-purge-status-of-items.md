# The purge status of items, and the wait between purges

**Status.** It said nothing about deleted items. Making `is_complete` wait for them would keep it false on any shard with overwrites, and take away the confirmation of a tenant's purge. Purging after each delete would rewrite the indexes continuously. So the status has a time instead: the least start time of the last purge among the replicas that have had deletions since. It needs no new stored state, because it is reported only while every replica has finished its last purge.

**Wait.** A shard started one purge in the time that its rows take at 16 MB/s, even if the last had finished in seconds. Without any wait, a stream of tenant deletions would move the swept index faster than a replica replaces its snapshot and log, and no purge would finish. The leader now starts the next purge once its own replica has finished the last. The old time remains as an upper bound, because a backup can pin the files. The cost is that a shard with continuous tenant deletions purges continuously; this was not measured.
