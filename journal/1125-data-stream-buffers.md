# 1125: The buffers of data streams were not charged

**Found by** the independent test of memory limits. 8,000 open streams with one message of 90 KB each aborted a full node.
So did 12 connections with four streams each that sent calls and read no reply.

**Cause.** Only the calls of a `DataStream` were charged. tonic's buffers keep the size of the largest message. The unread
requests in the HTTP/2 windows (4 MiB for a stream, 16 MiB for a connection) and the refusals in the outbox have no reservation.

**Fix, for the buffers.** A stream reserves 256 KiB when it opens, where a refusal is safe: the Rust client and the proxy then
make unary calls. To end a stream later would leave the outcome of its writes unknown.

**Cost.** A full node with a limit of 1 GiB holds 128 to about 260 streams, instead of 8,192.

**Open.** The windows and the outbox. To reserve 16 MiB for each connection would refuse ordinary clients, and hyper
cannot change the window of an open connection. Streams that opened before the node filled also keep their reservations.

**Test.** `open_streams_are_limited_by_the_memory`. Journal 1170 fixes the open part.
