# 1170: Calls behind an unread reply were not charged

**Found by** the independent test of memory limits, and left open in journal 1125. Five connections whose `DataStream`s kept
sending calls and read no reply aborted a full node with a limit of 1 GiB.

**Cause.** hyper stops polling a stream whose client does not read, and h2 then buffers up to 4 MiB of its calls. Neither those,
nor the refusals and write responses in the outbox, nor the encoded batches in h2 had a reservation.

**Fix.** Each connection has a backlog in the memory budget, which counts all three. h2 does not report what it has buffered, so
a future on the connection's task reads 128 KiB ahead, and reserves the whole window while that queue is full. If the budget
refuses the window or the replies to a batch, the stream drops its request body and sends `last_call_id`, as a stopping node
does. Later calls have not started, so no write gets an unknown outcome. Journal 1125 had overlooked that way to end a stream.

**Rejected.** To keep each call's request reservation until its reply is sent would let stalled readers block deletes.
To read ahead without a bound would remove the flow control.

**Cost.** Each chunk of calls passes through a queue, and each call updates two more counters. Throughput was not measured.
While backlogs exhaust their memory, a burst of a client that does read can end its stream too. The Rust client repeats those calls.

**Test.** `calls_behind_an_unread_reply_stay_within_the_limit`, `large_backlogs_are_refused_first_and_the_smallest_never`.
