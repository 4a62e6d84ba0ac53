# 1171: Unread responses to writes and Admin calls were not charged

**Found by** measuring the gap that journal 1124 left. A full node with a limit of 1 GiB aborted after 22,020 unread
`Data.Write` responses, 27,380 of `GetClusterStatus`, or at most 30,000 of `Ping`.

**Cause.** A response that follows an effect cannot be refused, so it had no reservation.

**Fix.** It counts in its connection's backlog (journal 1170), and the budget refuses that connection's next request. The
request is charged when it arrives, so a burst cannot exceed the budget. Each connection may always have 128 KiB, so stalled
connections cannot block the deletes of others. The three `Admin` reads with large responses are also refused by their size.

**Cost.** While backlogs exhaust their memory, an HTTP/2 connection runs only ten unary requests at a time.

**Open.** The refusals themselves take memory while they are unsent. On gRPC that needs a client that never reads its socket:
about 130,000 calls abort a full node. On the HTTP port a refusal has a body, so about 600 HTTP/2 connections with 199 requests each
do. To stop reading an unwritable socket would bound only one connection. `tests/known_issues/clients/unread_*.py` show both.

**Test.** `unread_admin_calls_and_writes_stay_within_the_limit_and_admit_a_delete`.
