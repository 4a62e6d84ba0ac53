# 1132: Five running voters waited for the demoted one

## Problem

Found by the simulation, in seed 18311. A group of five voters without an arbiter, as the catalog is, had no leader although all five ran.
The status advised no command.

## Cause

It is the remaining wait of [981](981-demoted-voter-of-the-catalog.md), with two rejoining voters instead of two lost ones. The leader lost its
disk after it had sent entries to the demoted voter alone. That voter's log became the floor of the leader and of a rebooted voter. They voted
for nobody below it, and the demoted voter cannot lead.

## Change

**The wait remains.** The replica's message now names `cluster recover`, which ends it and loses nothing. After the faults, the simulated
operator issues the command only if all voters are stalled, the demoted one alone has the longest log, and the other confirmed ones are no quorum.

Not tried: leaving the demoted voter's log out of the floor when the poll is complete without its reply. That needs a model check.

## Tests

`status_names_the_command_if_only_the_demoted_one_of_five_voters_can_lead`, and the seed in `seeds_that_have_found_bugs_keep_every_promise`.
