# 704: A node that missed a collection's deletion lost its write ids

**Found by** the independent test of the routing fixes (journal 575).

**Symptom.** With one replica, a node was down while the collection was deleted. Retries of its shard's
keyed deletes then deleted items of the recreated collection.

**Cause.** The node took the ids from the replica's state machine. After a restart, it never opens a
single voter that the catalog has deleted. Likewise, an open replica lacked the entries that it had not
applied, and a crash between the removal and the save lost all ids.

**Fix.** The node stops the replica and takes the ids from the state machine or the newest snapshot,
whichever is later, and from the rest of the log. It saves them before it removes the files, and on a
full disk afterwards. Uncommitted entries count too: those writes were sent to the deleted collection.

**Rejected.** A replay into a state machine needs the deleted spec, and memory for all rows.

**Cost.** Such a node reads the shard's log once before it deletes it.

**Remaining.** The ids are lost with the files of all voters. They are incomplete if only a follower that
lagged is reachable.

**Test.** `node_that_was_down_during_a_deletion_keeps_the_write_ids`.
