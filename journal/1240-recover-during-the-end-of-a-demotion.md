# 1240: `cluster recover` left the catalog without a quorum

**Found by** repeated runs of the test suite on a loaded machine: `one_of_three_nodes_reboots_while_another_is_dead` failed once.

**Symptom.** The catalog's leader had a demoted voter that had returned, and its third voter was dead. `cluster recover` reached the leader and
the demoted voter received one append, but nothing served, and the command failed with the advice to run it.

**Cause.** The override revokes the demotion of one membership entry. Meanwhile the leader keeps trying to end the demotion through the log. Each
attempt chose the entry that marks the demotion as ending, and then waited for a quorum. If the override supplied that quorum before the attempt
timed out, the leader appended an entry that demoted the voter again, and could not commit it. No write was at risk.

**Fix.** The leader chooses the entry after that wait. With a revoked demotion it appends the removal directly, as any later attempt did.

**Cost.** None.

**Test.** `operator_revokes_a_demotion_at_any_point_of_the_leaders_attempt_to_end_it` fails without the fix. The process test is unchanged.
