# 3303: The second page was the first

## Problem

Found by an independent test of the router. During replacements, about 14% of the approximate pages at offset 10 had the ranks 0 to 9.

## Cause

A page skips the ids that the searches for the earlier pages return. After a replacement, the last search had none of those.

## Fix

All those searches use [one view](3300-one-view-for-each-request.md). Skipping by rank would have hidden this case, but not a partial replacement.

## Test

`second_page_and_batch_read_one_revision_of_a_replaced_article`. Run on 0.4.0, that fails.
