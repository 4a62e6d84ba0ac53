# The delay before a follower passes a write on

## Problem

A client that cannot reach a leader asks a follower to pass the write on. Each write waited 2 s for that, counted from its own start. So with a leader's
gRPC port blocked, every write took over 2 s, and one with `timeout=2` never succeeded. The known issue blamed the leader for not stepping down.

| Option | Verdict |
|---|---|
| The leader steps down | It cannot tell a blocked port from absent clients, and it may be cut off from only one client. |
| No delay | After a real failure of the leader, each follower would wait for its ping before it refuses, which slows the failover. |
| **Count from the start of the leader's silence** | Only the writes of the first 2 s wait. |

Only reads started a node's monitor, so a write that tries a follower now starts it for a leader that has not responded. The monitor's pings also end the silence.

Test: `only_the_first_writes_wait_before_a_follower_passes_them_to_an_unreachable_leader`.
