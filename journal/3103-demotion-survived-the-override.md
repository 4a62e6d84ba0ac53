# 3103: An empty disk resumed the history that `force-rejoin` had given up

## Problem

Found by an independent test of replication. A shard was overridden with a voter that the lost entries had demoted. Later that voter was down,
another started with an empty disk, and the missing one returned. The two elected a leader in the old history.

## Cause

The returning replica reported the demotion as committed, and the catalog confirmed its epoch. The poll therefore skipped the only replica with the new history.

## Fix

A replica that the override resumes without a reply from every holder first raises the shard's demotion epoch in the catalog. It does so before it stores the
new term, which every quorum of the new history needs.

The first version always waited for the catalog, and `override_names_its_risk_and_lets_the_cluster_replace_the_dead_node` failed: after a power loss it overrides a
collection before the catalog. An unknown demotion needs a responder that has lost it, so the wait now applies only if one is known to have lost data. Otherwise the
replica tries once, stores the obligation, and retries while it serves. A disk that was restored across a reboot is therefore covered only once the catalog has a leader.
A replica that has waited polls again, so that the override keeps the entries of a voter that has returned meanwhile.

The catalog's own group has no epoch. With three voters, the empty disk and the returning replica hold exactly what they would if no override had
happened, so no message can tell the cases apart. There a replica that has lost data now waits for the demoted voter. With five, every quorum has two
voters beside the demoted one, and the poll needs both.

## Options that lost

- **Revoking in the command.** A crash between the two steps, or a node of 0.4.0 as its receiver, would omit it.
- **Revoking in every override.** It would need a catalog leader also when all replicas have answered, and none can hold an unknown demotion.

## Cost

- An override of a shard with a damaged and a missing replica waits for a catalog leader. The runbook already overrides the catalog first.
- A catalog of three voters needs `force-rejoin` if one is lost and another starts with an empty disk. It used to resume unaided.

A catalog voter's disk from before the override, restored across a reboot, is still not detected while the missing voter is neither back nor replaced.
Refusing that would make every reboot beside a dead node wait.

## Test

`empty_disk_does_not_resume_an_overridden_history`, with and without a catalog, which also checks that it fails with the mutation `KeepDemotionAfterOverride`.
`override_with_an_empty_disk_and_without_a_voter_waits_for_the_catalog` and `override_of_rebooted_disks_revokes_the_demotions_once_the_catalog_returns` cover a catalog that is down.
