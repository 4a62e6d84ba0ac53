# 1270: Three running voters of four waited for `cluster recover`

**Found by** the simulation, in seed 14029, the only violation in seeds 0 to 19,999. **The wait remains.**

**Symptom.** A group without an arbiter, as the catalog is, demoted a lost voter of three and then added a fourth. Another voter was lost, and the
demoted one returned. Nothing served, and the status named `cluster recover`. No write was lost.

**Cause.** A demotion outlasts a change of the voters, and a demoted voter counts only among five or more. The two others are no majority of four,
so they cannot end the demotion. It is the wait of [981](981-demoted-voter-of-the-catalog.md), which the manual's limits listed only for three
and five voters. A catalog has four during a resize.

**Wrong guess.** [1240](1240-recover-during-the-end-of-a-demotion.md) is not the cause: the seed ends in the same wait with that fix reverted.

**Change.** The limits and the known issues list the case. The simulated operator is unchanged.

**Not tried.** Every quorum of four also has two voters beside the demoted one, so `may_count_demoted_voter` might allow four. That needs a model
check of a poll that still uses the three voters' configuration, and of a leader that runs 0.2.0.

**Tests.** `demoted_one_of_four_voters_restores_the_majority_without_an_arbiter` runs the seed as an expected failure. A change to the timing of
replication can make that seed miss the wait. `operator_revokes_a_demotion_after_the_group_has_grown_to_four_voters` reaches the wait directly,
and checks that the command ends it and keeps every write.
