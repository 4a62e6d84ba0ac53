# One payload edit stalled every replica

## How it showed

An independent test of memory set 55,000 fields at a key with 18 levels of `[]`, while an upsert replaced the item with a tree of 262,000 arrays. Every replica computed in apply, for an
estimated 20 minutes, and again after each restart.

## Cause

The editor serialized all new fields for each nested array, only to measure them. It also visited each null field for each object, although those add no output that the size checks could
stop. And it built a parser error for each scalar, to learn that it is not an object.

## Fix

The fields are measured once, nulls are looked up from the object's side, and the first byte decides the type. The work for an item is now bounded by its old and new size, times the depth of the key.
An entry or step already stops after 2 to 4 MiB of those sizes.

The report proposed a work meter that defers the entry. That changes what apply does, so it could not help a log of 0.4.0, and with the product gone it would bound only the factor of the depth.
A one-pass editor would remove that factor, but must reproduce `serde_json`'s key order, escapes and errors exactly. I built neither.

## Tests

- `edit_of_many_nested_arrays_with_many_fields_ends` has both triggers. I did not run it without the fix.
- The original edit now takes 0.33 s with its plan. A cluster of 0.4.0 that was stalled by it was ready 0.4 s after a start with the new build.
- Once, by hand: 2,430 random edits, nested filters and selectors gave equal results and errors on 0.4.0 and the new build, and the new build replayed the old log to the same payloads.
