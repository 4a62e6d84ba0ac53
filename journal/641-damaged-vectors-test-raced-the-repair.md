# 641: The test of damaged vectors raced the repair

**Found by** CI (journal 251): `damaged_vectors_of_a_running_node_change_no_answer_and_are_repaired` found no vector
file. 64594f7 then repeated the step until it had damaged any file, and nothing checked that the node noticed the second
damage.

**Cause.** A node quarantines a damaged file at once, and repairs the replica later: 0.8 s in the log that was read.
The test's queries can pass in between, so its second round began while the file was absent. A first attempt, with a
single save before each round, showed this: in 4 of about 20 runs the save reported that file as missing. The failed CI
run left no node log, so this is its likely cause. The other failures came from files that the node removed meanwhile.

**Fix.** Each round waits until a save succeeds, damages the files once while the node is paused, and requires a new
quarantine. The product is unchanged. 50 of 50 runs passed, eight at a time on a loaded machine.
