# 952: Stalled readers of backup files aborted a node

**Found by** the independent test of memory, with 64 `ReadFile` streams that read nothing.

**Cause.** A stream holds several blocks and encoded chunks, and reserved none. The connection's timeout ended a stream
with unsent data after a minute, but nothing ended one that sent no further request.

**Fix.** `ReadFile` and `WriteFile` reserve 12 MiB until their last chunk is sent, and end after 5 minutes without a request.
They wait for the reservation, because the released commands do not repeat a refused copy. A caller that sends chunks
meanwhile is refused, since those would fill its HTTP/2 window without a reservation.

**Cost.** A node near its limit copies fewer files at a time, and one within a sixteenth of it copies none.

**Test.** `stalled_file_readers_are_refused_at_the_limit_and_a_paced_reader_waits`, `incomplete_message_times_out`.
