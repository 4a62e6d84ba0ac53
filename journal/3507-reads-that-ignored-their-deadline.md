# Nested filters, payload selectors and MMR ignored their deadlines

Independent tests of the core, of memory and of routing each found one. All three did work that is the product of two permitted sizes between two checks of the deadline.

| Read | Cause | Fix |
|---|---|---|
| A `nested` filter | The deadline was checked once for each item, and not for each element and condition. Each element was also wrapped in the JSON of its whole key, which can be 6 KB, in apply too. | Each parse of an element is admitted by the deadline. The keys are made relative when the filter is compiled, so nothing is copied. |
| A long `with_payload` list | Every path was tested for every member. | The paths form a trie, so the time is the sum of the two sizes, times the depth. |
| MMR | The whole selection was one job in a FIFO queue that all large bodies and responses share. | It runs in jobs of a few milliseconds, and checks the deadline between them. |

The trie is built lazily, and a node groups its paths only after eight lookups. A selector is prepared again for each item, so sorting 8,192 keys for each small payload would have been slower than before.

## What remains

- A query of a class that has been cheap still runs on a runtime thread until its deadline, if it hits many large payloads.
- The HTTP layer selects each payload again without a deadline, now in linear time.
- MMR's jobs take turns by request, not by tenant.

## Tests

`nested_filter_stops_at_its_deadline_within_one_item`, `selection_of_many_keys_from_many_members_ends` and `selection_of_several_steps_keeps_its_order_and_stops_at_its_deadline`. I did not run them
without the fixes. [Journal 3505](3505-work-of-a-payload-edit.md) has a comparison of results with 0.4.0.
