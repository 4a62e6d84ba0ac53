# 3101: A stalled peer forgot a replacement's incarnation

## Problem

Found by an independent test of the core, with real processes and no operator command. One voter's disk was stalled or full while a second
machine was replaced. After all three were killed, that voter and the replaced machine elected a leader. An acknowledged write was lost, and a deleted item returned.

## Cause

`sync_incarnation` waited 400 ms for the sync, ignored the outcome, and recorded the incarnation as stored. The voter restarted with a valid
marker and without the number.

The leader of an even number of voters had a second gap. It synced only if that very response had brought the number, so a concurrent response counted first.

## Fix

- After the timeout, the peer suspends its marker. The marker is on tmpfs, so this needs no disk. It stays suspended until a batch with the number is durable, and a
  restart before that counts as a reboot. An error of the sync fails the poll.
- The leader calls `sync_incarnation` for every response.
- A poll's reply carries the incarnations of the other members. The restarted voter's poll could otherwise get its reply from the replaced machine, and never learn the number.

## Options that lost

- **No reply until the sync ends.** One full disk would keep every rebooted replica of its groups from rejoining.
- **Suspending at once, without the wait.** Any kill in the milliseconds after a peer's poll would count as a reboot.
- **Deleting the marker.** It would no longer reveal a restored disk.

## Cost

A node that is killed while its disk is stalled or full, after a peer has rejoined, polls at its next start. Each append response takes two more uncontended locks.

## Test

`replaced_machine_does_not_vote_with_a_voter_whose_disk_was_full`, which also checks that it fails with the mutation `KeepMarkerWithoutIncarnation`, and
`marker_confirms_a_disk_again_once_it_has_stored_the_incarnation`.
