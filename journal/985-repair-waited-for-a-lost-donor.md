# 985: A repair waited for a lost donor at every step

## Problem

Found by the simulation, once it lost a node beside undetected corruption. One voter was without power, and another restarted with a corrupt
snapshot file that the third did not have. The shard was still down after 30 s.

## Cause

A download gives up on a silent donor after four timeouts, or 13 s. The repair makes three such downloads before it asks a peer to save a
snapshot, and two more after that.

## Fix

A repair polls the peers first, and downloads only from those that answer.

## Cost

While a peer is silent, each download of a repair starts 1.2 s later.

## Test

`repair_does_not_wait_for_a_donor_that_answers_no_poll`.
