# Payload edits of items with sparse vectors aborted every start

## How it showed

An independent test of memory set a counter on the same 150 items and on one other, 45 times in each of 20 collections. After a restart, all three nodes of 512 MiB aborted in the
replay, at every start.

## Cause

An edit copies its items' postings into a new segment, and the one other item keeps that segment alive. A write rewrites at most 65,536 postings
([journal 1780](1780-sparse-rewrites-outside-apply.md)), and index maintenance skips a recovering replica.

## Fix

[After each view](3501-memory-of-apply.md) that has appended rows, the applying thread runs due rewrites while the dead postings exceed half of the live ones plus 262,144, or a quarter
of them when memory is short. It stops once the index has no more postings than before the view. So a delete pays nothing, and an upsert does not pay for an earlier delete.

The first bound does not depend on memory. Otherwise the first shards of a restart would fill the node with dead postings before the others had loaded their snapshots.

| Option | Why it lost |
|---|---|
| Let an edit keep its postings | The index is ordered by row number, so it needs a map like that of vector rows and a new file format. Upserts of the same items would still leave the dead postings. |
| Let maintenance run during a replay | It has a low priority, and nothing would make apply wait for it. |

## Cost

A write waits for rewrites if maintenance is that far behind. Journal 1780 measured 15 to 44 ms for the largest one.

## Tests

- `replay_of_edits_of_items_with_sparse_vectors_stays_within_the_limit` fails on 0.4.0, with a peak of 515 MiB at a limit of 256.
- Once, by hand: a cluster of 0.4.0 in this crash loop was ready with the new build after 5.8 s on four busy cores, and used 111 to 114 MiB. Each node returned all payloads, and sampled sparse queries were right.
