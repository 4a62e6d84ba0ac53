# 614: A short scroll page truncated `get_nodes`

Found by the independent test of the connectors.

## Symptom

LlamaIndex returned 1,077 of 2,000 nodes without an error.

## Cause

A shard ends a page at 8 MiB. Qdrant fills it, so its clients need not read `next_page_offset`.

## Fix

The HTTP route repeats the scroll until `limit`. Past 64 MiB it refuses, as a retrieve does. A short page there was considered, since it suits clients that page correctly, but `get_nodes` would again lose items silently. Those clients must lower `limit`.

## Tests

`scroll_page_is_full_or_refused`
