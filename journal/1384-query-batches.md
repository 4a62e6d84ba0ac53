# 1384: A query batch has one deadline, and does not compete with itself

**Problem.** Each search of a batch got the whole timeout: 1,000 searches with `timeout=1` ran for 18.5 s. And 16
slow searches at once waited for threads for longer than a node's limit of 2 s, so an idle cluster refused the batch
with 429 on every retry.

**Deadline.** All searches share one. The first attempt ended after 1.0 s, but with 503 "no reachable replica": the
last reads had started too late to get any answer. A batch that has finished some searches now reports 408.

**Concurrency.**

| Option | Result |
|---|---|
| One search at a time | A round trip for each search of a fast batch |
| As many as the router has cores | The replicas' cores matter, and a proxy does not know them. |
| Only retry refused searches | Each round first fills the queues for 2 s, which refuses other clients too. |
| **Rounds sized by the previous round's duration** | One search, and then as many as fit into 0.5 s, up to 16. A fast batch takes one more round trip. |

A round can still be too large if slow searches follow fast ones, so a search that is refused in a round of several
runs once more alone. The batch therefore fails only where a single query would.

Three batches of 20 scans of 80,000 payloads on two cores were all refused before, and all succeed now.

**Found by a tester.** A search of over 0.25 s kept the rounds at one for good: 20 searches of 0.35 s took 10 to 12 s, where
0.3.0 took 1.8 s. The wrong guess was that a round's whole duration is queueing. The target is now 0.5 s more than the lone first
search, and rounds double until one has waited for threads. Searches of over 1.5 s still run one at a time.
