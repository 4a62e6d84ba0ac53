# 843: A corrupt entry of a single voter costs all later writes (partly fixed)

Found by the independent test of durability.

## Symptom

After one flipped bit and a restart, the shard waited for `force-rejoin`, and then lacked that write and 20 later ones.

## Cause

A running replica never reads an applied entry again, and an idle group may save no snapshot. Damage therefore stayed
unnoticed until the restart, when the state in memory, its only other copy, was gone.

## Fix

The reader thread verifies about 1 MiB of live entries each second, with a minute between passes. The replica replaces
a corrupt entry with a snapshot, as in journal 607. Like the scrub of snapshots, it reads through the page cache.

Damage that occurs while the node is stopped, or after the last pass, remains open. The entry then has no other copy.
Two ideas were rejected without being built:

- Skipping the entry gives a state that never existed. It may have been a deletion, a change of membership or of the
  cluster version, and later conditional writes would get other results than their clients received.
- The CRC-32 of a batch can locate one flipped bit. Other damage of a batch of 1 MiB looks like one flipped bit in
  1 of 512 cases, and would then be served. With a second hash it would be safe, but repair no lost sector.

Cost: those reads, during which the reads of lagging followers wait.

## Tests

`corrupt_entry_is_found_without_a_read_or_an_erasure`, which failed without the fix.
`tests/known_issues/durability/corrupt_entry_of_single_voter_loses_later_writes.py` shows the open part.
