# 614: A short scroll page truncated `get_nodes`

Found by the independent test of the connectors.

## Symptom

LlamaIndex returned 1,077 of 2,000 nodes without an error.

## Cause

A shard ends a page at 8 MiB. Qdrant fills it, so its clients need not read `next_page_offset`.

## Fix

The first fix repeated the scroll until `limit`, as proposed. The independent test of it found pages with half of an atomic batch, since they joined several reads of one shard. The route now sets `Scroll.fills_page`, and each shard answers in one read. A query without a vector had the same mistake. A short page from an older node is refused.

The next independent test found two false refusals. The router asks each shard for only twice its share, so it now repeats a short page with the full limit. A shard also failed on large items beyond the merged page, so it now ends its part at 60 MiB.

Past that size the route refuses, as a retrieve does. A short page there was considered, since it suits clients that page correctly, but `get_nodes` would again lose items silently. Those clients must lower `limit`.

## Tests

`scroll_page_is_full_if_all_matches_are_on_one_shard`, `scroll_page_is_full_or_refused`, `large_scroll_page_shows_all_of_a_batch_or_none`
