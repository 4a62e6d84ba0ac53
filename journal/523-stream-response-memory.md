# 523: A burst of reads on one stream aborted the node

**Found by** the independent test of the clients, with 6,000 scrolls of 460 kB on one stream.

**Cause.** Responses under 512 KiB were never charged. They accumulate in three queues: between the read threads and
the runtime, in the outbox, and as interleaved fragments on a node that forwards. Reservations under 256 KiB also
reused a sample of up to 10 ms, however many there were.

**Failed attempt.** An earlier change refused responses by the measured usage only, and the node still passed its
limit.

**Fix.** A response of any size holds a reservation in each of the three. Small ones have a share of their own, so a
full node still reads. The budget takes a new sample after 256 KiB of requests in total. Only a read's response is
replaced with `OVERLOADED`.

**Cost.** A few atomic operations and allocations for each read; not measured.

**Test.** `burst_of_reads_on_one_stream_stays_within_the_limit`.
