# 3317: Text matches depended on case and on combining marks

## Problem

Found by an independent test from public bug reports. `STRASSE` missed `Straße`, `iade` missed `İade`, and `Ru` matched a decomposed `Rückgabe`.

## Cause

Words were split with `is_alphanumeric` and compared after `to_lowercase`.

## Fix

Combining marks stay in their word. A word is compared in upper case and in NFD, from `unicode-normalization`. A filter has no language, so all four Turkish
forms of i are equal, and `kır` also matches `kir`. ASCII words need no table. Writes cannot test words, so apply is unchanged.

BM25 keeps its terms, which are stored and equal Qdrant's. The guide states their limits.

## Test

`word_matches_in_any_case_and_normalization_form_and_no_fragment_does` has the cases that failed on 0.4.0.
