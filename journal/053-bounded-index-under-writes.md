# 053: Bounding the index under writes, and its work after a restart

## Problem

After 12 M operations at full speed, a node used 4.4 times its raw vectors, and a returning replica
fetched twice the live bytes (journal 026). Every thread linked, but only one swept, and writers were
throttled on the leader's link backlog alone. A replica also took 14 to 20 s to reach full speed
after a warm restart, against a limit of 5 s.

## Dead slots

- The repair and anchor phases of a sweep are now ranges that any worker takes.
- A sweep that is behind the writes gets four steps for each batch of linked rows. Overload then
  becomes a link backlog, which costs no memory and which the throttle already handles. This holds on
  a follower too, whatever its leader does. In a test where replacements arrive four times as fast
  as they are linked, the table stays under 1.2 times its live rows.
- A save delayed three phases of a sweep. It adds no edges, so it now has its own pin and delays two.
- Dead slots beyond 10% of a table count as backlog, because a slow save still holds them.
- Followers report their backlog in each append response.

These options were reasoned about and not built:

| Option | Why not |
|---|---|
| Absolute priority for sweeps | The throttle waits for linking, so writes would stop for a whole sweep. |
| Refusing writes for a follower's backlog or a slow save | A minority would decide availability. Both only delay writes, to no less than 5,000 vectors/s. Below that rate, a save that never ends still lets the table grow, as it does the log. |
| Freeing slots during a save | A migration can refill a slot with an older row, which the save would record as linked before it has edges. |

## After a restart

Reading the code gave two likely causes. They were fixed together and not timed apart.

- A reachability check ran at full speed on one core, and ran again if the snapshot preceded it. It
  now advances three slots per change, so every replica pays the same per write and an idle one
  pays nothing.
- A load counts the slots of an interrupted sweep as dead, beside the newer ones. Together they could
  pass the threshold of 1/8 at which a sweep is not paced. It is now 1/5.

Saving the progress of these jobs was the first idea. Pacing needs no change of format.

What remains is the copy into huge pages, and linking the rows of the downtime. In a profile at 1 M
rows, the index threads used 4.0 and 1.8 cores in the first two half seconds, and 0.4 from then on.

One run each, with three nodes and the load generator on an 8-core AMD EPYC virtual machine. They
include the cheaper linking of journals 054 and 055, and the faster search and calibration.

| Shard | Recovery | Time to serve | Time to full speed |
|---|---|---|---|
| 1 M rows | warm; cold | 0.19; 1.45 s | 1.1; 2.4 s |
| 1.5 M rows, 188 tenants | backlog of 1.5 M | 2.26 s | 2.8 s |
| the same, afterwards | warm; cold | 0.81; 1.95 s | 3.6; 3.4 s |
| 3 M rows | warm | 0.51 s | 1.8 s |
| the same, after 15 M replacements | warm | 0.64 s | 2.6 s |

Those replacements ran at full speed. The nodes' peak memory was 2.6 times the raw vectors in the
first round of 3 M, and had not risen in the fourth. Right after the last, the largest used 2.4 times.

## Open

- Free slots are saved and transferred, and a table shrinks only by a migration, at 40% unused.
- Replay cannot use the free slots of a loaded table, so each restart can add its replayed rows to
  the table's size.
