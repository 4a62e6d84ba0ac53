# 3311: `search_after` on a BM25 field repeated and skipped ids

## Problem

Found by independent tests of the API and of the clients' history. One upsert between two pages skipped or repeated ten hits, and one delete for each page made
the loop endless.

## Cause

The cursor is a score, and each page computed the IDF again.

## Fix

The last hit has the `statistics` that gave the scores, and the cursor must send them back. The router turns them into weights, which nodes of 0.4.0 understand
too.

A cursor without them gets 400, so programs that page through such a field need one more field. Accepting it if its item still has the same score was rejected:
a write can change the frequency of a term that this item lacks, and so shift other hits unnoticed.

## Test

`writes_of_other_items_do_not_shift_the_pages_of_a_bm25_query`, for one shard, three shards and two tenants. On 0.4.0 it fails, at its first check of the refusal.
