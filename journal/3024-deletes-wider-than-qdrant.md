# 3024: Four kinds of filter deleted items that Qdrant keeps

An independent comparison of deletes with Qdrant 1.18.3 found them.

| Filter | Cause | Fix |
|---|---|---|
| A `datetime_range` without bounds, over Qdrant's gRPC | It became `"range": {}`, whose type the parser infers from the bounds, so it matched numbers. | The translation gives it the earliest datetime as a bound. |
| `nested` with `"should": []` | An empty `should` was ignored, as at the top level. Qdrant's server matches nothing there, and its local mode everything. | Refused at any depth within `nested`, in reads too, since such a filter is often an access list. |
| A stored `2024-6-15` or `2024-06-15 9:05:00` | They were no datetimes, so `must_not` of a range matched. | From cluster version 5, a new conversion adds the leading zeros. |
| The keys `$.status` and `a.*` | They were field names that no item has. | The HTTP routes refuse a part that is `$` or a wildcard. |

Qdrant refuses every unquoted key with other characters than letters, digits, `_` and `-`. Doing that would break keys such as `file name` and `$ref`, which work here and
have no quoted form.

**Cost.** The conversion is part of an index's key, so each datetime index is rebuilt once after the upgrade. `order_by` and formulas use the new forms at any version.

**Tests.** `delete_by_filter_keeps_the_items_that_qdrant_keeps`, `test_datetime_range_without_bounds_matches_only_datetimes`, and
`filters_change_their_meaning_only_with_the_cluster_version`, in which replicas of 0.4.0 count one match fewer.
