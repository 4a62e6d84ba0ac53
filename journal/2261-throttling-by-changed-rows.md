# 2261: Throttling a moving tenant by the rows that it changes

**Problem.** The throttle of journal 2130 covered requests of over 32 KiB. An edit by filter has 100 bytes and can change every row, each of which a move then copies again with its vectors.
Four clients that each edited a quarter of 60,000 rows of 768 dimensions gave these rounds, in one run each:

| | Rows of each round | Frozen for |
|---|---|---|
| Before | 60,000; 81,183; 89,774 | 89,056 |
| After | 60,000; 85,719; under 1,000 | Under 1,000 |

A replaced row counts twice. The second round has the edits of the first 0.5 s, before the throttle starts.

## Decision

A write costs the size of the rows that the move must copy for it. An edit or a delete by filter pays after its plan is made, which counts its matches. All the tenant's writes pay, in a pacer apart from the shard's, and small ones have their own queue.
The throttle ends when the shard freezes, and no longer when it expires.

| Option for a large edit | Why |
|---|---|
| **It pays first, and is refused after 4 s.** | The freeze is bounded. **The price:** an edit of over 8 MiB of rows on one shard is refused for the whole move. |
| It is admitted after 2 s, like a bulk write (not built). | The request limit bounds a bulk write's rows, but nothing bounds an edit's. |
| It is admitted at once, and later writes pay its debt (not built). | One edit between the last listing and the freeze still freezes the tenant for a whole copy. |

A delete is admitted after its turn whatever its size. It frees memory, its rows cost only their ids, and it cannot repeat. One that lands in the last round can still lengthen the freeze by a commit for each 2,048 rows.
