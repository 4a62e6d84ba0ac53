# 481: A replaced machine voted with its old marker

## Problem

Found by the independent tests of public bug reports and of durability. A node was stopped, and another
machine took its name and acknowledged writes. The first machine started again, elected a leader with a
lagging peer, and those writes were lost.

## Cause

A marker proves only that the disk has everything that was acknowledged on this machine.

## Fix

Each rejoin has an incarnation number. Its first polling round learns the greatest that the peers know, and
the second makes them store the new one. Every request carries both ends' numbers in a trailing field, which
older releases ignore. A peer refuses an earlier incarnation, and a replica that learns of a later one
restarts as "data lost".

A number in the catalog, as first proposed, would not cover a rejoin while the catalog is down. A plain
counter would let a number from an abandoned poll depose a later, valid incarnation, so the number starts from
the clock. Reading the system clock directly broke the simulation's determinism; the simulation now supplies
the time.

## Cost and limits

About 20 bytes in each peer request, about 50 in each log batch of three replicas, and one fsync on each
polled peer. A peer whose disk takes longer than the election timeout answers before that fsync. A peer that
has had no contact with the replacement cannot know of it; covering that would make every restart wait for all
members.

## Tests

`replaced_machine_returns_with_its_marker_and_does_not_vote`, and the model check
`replaced_machine_loses_no_entry_if_peers_check_its_incarnation`.
