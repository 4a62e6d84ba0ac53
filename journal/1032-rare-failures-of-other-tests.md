# 1032: Rare failures of other tests

**Found by** journals 128, 134 and 250. The runs used debug builds, on 24 cores with a load average of 130 to 200.

| Test | Result |
|---|---|
| `tenant_that_overloads_a_node_is_the_only_one_refused` | 113 of 113 runs passed, up to 16 at once on one core. Unchanged. |
| `eight_concurrent_transfers_finish_under_load` | 45 of 45 passed, up to four at once on two cores. Unchanged. |
| `ignore_session_token_mutation_answers_the_read_that_must_be_refused` | 100 of 100 passed. f575ffd had removed its race. |
| The store's `crashes::` | 10 of 10 passed. A seed is skipped only for a precondition, never for a failure. |

**The broken pipe.** Pausing the node for 7 s gave exactly the error of journal 128. Killing it gave "connection reset",
and pausing the client gave none, in one run each. So the likely cause is a node that answered no keepalive ping for
5 s. Retrying that error was rejected, since it would hide a node that one tenant makes unresponsive.

**The refused queries** did not recur. Eight copies on one shared core all exceeded the 120 s for the node's recovery, so
the test still needs a minimum of CPU. At most 16 queries in flight would exclude `OVERLOADED`, since the client retries
that many, but would also hide transfers that starve queries.

**The wrong-model test** used a graph for 0 of 400 queries, by a temporary counter. Its checks now also run in
`recovered_replicas_load_the_graph_and_keep_recall`, once the graphs are calibrated. In three runs, graphs answered all
200 queries of the right models there, and at most 1 of the 200 of the wrong ones. No API reports a query's plan, so the
test cannot assert it.

**Skipped tests.** The two tests on full volumes printed their skip with `eprintln!`, which the test runner discards. They
now write to the standard error directly.
