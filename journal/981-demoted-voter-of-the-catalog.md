# 981: A catalog stayed down with a majority running

## Problem

Found in the review of [155](155-rejoining-without-a-member.md). A catalog voter was demoted, the others lost their quorum, and the
voter returned. Nothing revokes the catalog's own demotions, so it waited for `cluster recover`. Release 0.1.0 recovered.

## Five voters: fixed

A poll may skip a voter that has no committed entry alone and holds no forgotten vote or acknowledgement. With five voters the first is
true without any demotion: every quorum has two other voters, a poll needs both, and one is intact. The second needs only that the voter
does not lead. The demoted voter is therefore counted, and can help to commit the end of its own demotion.

Two lost disks and the demoted voter are a majority, so a poll that finds two now needs that voter too.

One wait remains. The demoted voter has the longest log if the leader fails between its return and the end of its demotion. If no
quorum is left without it, it can neither vote for another nor lead. Letting it lead is the second wrong guess of 155.

## Three voters: no safe fix

Let C be demoted, B unreachable, and A and C running. Compare two histories.

1. C stays dead, and A reboots. The manual promises that A and B recover unaided.
2. A and C commit a write without B. C stops, and A is restored from a copy that precedes C's return.

A and B have the same files and receive the same messages in both, so they continue in both, and the second loses the write. A rule can
allow either the reboot or the commit, but not both. A revocation that only A and C store is the model's `SkipEpochRead`, which loses an entry.

| Rejected option | Reason |
|---|---|
| No demotion among three catalog voters | It removes the reboot beside a dead node, which 0.2.0 promises. The shards need the catalog for theirs. |
| A and C continue if B's port refuses connections | A firewall gives the same answer, and B cannot tell afterwards whether they did. |
| A and C continue after a long silence of B | Safety would depend on clocks, and every longer power loss would need the command. |

The expected failure in `tests/test_known_issues.py` stays.

## Cost

The leader of five voters keeps sending requests to a dead one, as in 0.1.0. Two lost disks beside a dead voter need the override.

## Tests

`demoted_one_of_five_voters_restores_the_majority_without_an_arbiter`, `catalog_of_five_voters_recovers_when_a_demoted_voter_restores_the_majority`,
and the model checks of five voters in `demotion_checks.rs`.
