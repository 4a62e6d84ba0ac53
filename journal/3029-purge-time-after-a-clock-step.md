# 3029: The purge status confirmed an erasure after a clock step

An independent test of the core started a purge while the clocks were an hour ahead, corrected them, and deleted an item. `items_purged_before_time_s` passed that deletion within a second, while the
item was in a snapshot on every node.

**Cause.** The sweep's start time was clamped to the present, so it claimed to follow every deletion of the next hour.

**Fix.** A start time in the future reports 0. That alone would be wrong again once the clocks pass it, so a leader that sees such a time starts another sweep. It does so even without a deletion, because
it may be stopped when one arrives.

**Cost.** A new leader whose clock is behind the last sweep's start sweeps once more.

**Test.** `sweep_with_a_time_in_the_future_confirms_nothing_and_is_repeated`.
