# An index migration aborted a full node

## How it showed

An independent test at the limits deleted 42% of a tenant with a graph on a full node of 1,300 MiB. The usage fell, then rose to the limit, and the node aborted.
Journal 1801 had noted that a migration "still relies on the headroom".

## Cause

With 40% of its slots unused, a table is copied into a new one, and both exist until the end. Nothing reserved the second.

## Fix

A migration reserves the new table as a purge does, below a quarter of the headroom, and releases the reservation as it copies.

| What fits | Effect |
|---|---|
| The cells and the graph | As before |
| Only the cells | The new table has no graph. The old table's memory then pays for a new one, under the usual policy. |
| Nothing | The migration waits, and the tenant stays scheduled. |

A migration that only improves the center does not give up a graph. One that was loaded from a snapshot reserves the rest before it continues.

Dropping the old graph first would always make room, but searches and sweeps share its columns with the cells, and it has no way to release them in place.

My first version estimated a table of zero rows, which underflowed. Two existing tests of the store found that.

## Cost and what remains

On a full node, queries use the cells until the graph is built again. A migration with a graph that 0.4.0 has saved waits with both tables until its rest fits.

## Tests

`table_shrinks_only_once_its_copy_fits_and_keeps_its_graph_only_if_that_fits`; I did not run it without the fix. The original script peaked at 88% of the limit, in one run.
