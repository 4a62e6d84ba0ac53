# 986: A peer forgot a replacement's incarnation

## Problem

Found by the simulation's replaced machines. The leader was killed just after a replacement had rejoined. The first machine then returned with its
marker and voted for it, and acknowledged writes were lost.

## Cause

A polled peer synced the new incarnation only if that poll had brought it. A leader often learns it earlier, from the reply to its own poll of
a silent voter. The number then stayed in memory until the next batch, for up to 200 ms.

## Fix

A peer answers a poll once the sender's incarnation is synced, whichever message brought it.

## Cost

At most one more fsync for each peer and rejoin.

## Test

`leader_that_is_killed_after_a_replacement_has_polled_it_detects_the_first_machine`, and seed 6678 in `seeds_that_have_found_bugs_keep_every_promise`.
