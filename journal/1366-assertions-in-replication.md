# 1366: Assertions in replication, rejoin and the log

These crates asserted nothing. A failed assertion ends the process, so each one must follow from this node's own code, whatever a disk or a peer supplies.

| Assertion | Why no disk or peer can break it |
|---|---|
| The log's start, tail, durable end, submitted end and end are in order | They are computed in memory. |
| A batch is taken only after the previous one is complete | There is one writer. |
| A vote never decreases, and names one candidate in a term | Raft compares each request with the vote that this log has loaded. |
| Appended entries are consecutive | The handler now refuses a request with a gap. |
| An applied entry is committed, and follows the applied position | It is compared with the greatest commit position of the instance, which the loss of entries does not lower. |
| The log is trimmed only up to the durable snapshot | Both are positions in memory. |
| Only a confirmed disk opens the read gate, and only a complete poll confirms one | These are phases in memory. |
| A poll's term is at least that of every reply | It is their maximum. |

Not asserted: that no committed entry is truncated, and that the log reaches the floor at the confirmation. A leader with another history can cause both.

One assertion was wrong. I required that each completed batch had been taken, but an erasure writes an empty batch of its own. The log's tests found that.
