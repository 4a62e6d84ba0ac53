# 3400: Repeating `continuous-backup start` reset the retention

**Found by** three independent tests: of backups, of a user's workflows, and of reported problems of similar systems.

**How it showed.** After `start --retention-s 604800`, a `start --interval-s 10` printed its usual message, and every point older than a day was gone within 5 s.

**Cause.** The command filled in the default of each omitted option, the catalog replaced the whole policy, and the new job began with an expiry.

**Fix.** An omitted option keeps its value, and the command prints the policy that the catalog returns. After `stop` no value exists, so a `start` without
`--retention-s` is refused if the default would remove a point.

| Option | Verdict |
|---|---|
| The command copies the value from `cluster status` | Not enough alone: the status is one node's copy, which can be outdated. It remains for cluster version 4. |
| 0 means "keep" | Nodes of 0.4.0 refuse 0, so the new command would fail during an upgrade. |
| The command sends the copied values, and flags that the catalog applies from version 5 | Chosen. The merge is atomic, and old nodes ignore the flags. |

**What remains.** The command of 0.4.0 still sends its default, which a node cannot tell from a chosen value.

**Test.** `repeated_start_keeps_the_omitted_options`. On the binary of 0.4.0 it fails at the first output, which lacks the policy; the finder's script shows the loss there.
