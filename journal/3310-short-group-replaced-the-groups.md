# 3310: One short group replaced all groups of a query with prefetches

## Problem

Found by an independent test from public bug reports. With a formula, an article of one passage made the query return groups with a cosine of 0.1 instead of
0.99.

## Cause

While a group was not full, each round quadrupled the prefetches' limits and discarded the earlier groups. A group without further items is never full.

## Fix

Later rounds only add missing groups and fill short ones. A hit keeps the score of the round that found it, so the scores of a fusion can come from rounds with
different limits. Taking all scores from the last round would let a short group reorder the others.

## Test

`short_group_does_not_change_which_groups_win`. Run on 0.4.0, that fails.
