# 901: The catalog shrank to five voters while a second one was down

## Problem

Found by the independent test of consensus. Two of six voters failed 20 s apart. The planner removed the first after
`--replace-delay-s`, and a reboot in the next 15 s left the catalog waiting for the second.

## Cause

Removing a dead voter never lowers the number of crashes that a group survives, but it changes the rejoin rule. An odd set needs
every voter's reply until it has demoted the silent one, which takes the catalog 15 s.

## Fix

The catalog leaves an even size only while each remaining voter is live or dead. With both dead, it passes through five voters
without a pause.

Going from six to four in one change was not built: a move has one source, and the model check has no such change. Demoting at
once was rejected, because the catalog's demotion cannot be revoked ([155](155-rejoining-without-a-member.md)).

## Cost and limits

- For up to `--replace-delay-s`, the catalog needs all four running voters, where five voters needed three of them.
- A reboot during the changes themselves still waits. So does one in the 15 s after a shrink that ends at five voters with a
  dead one, which takes five racks and no spare node.

## Test

`catalog_keeps_six_voters_until_a_second_unreachable_voter_is_dead`.
