# 2190: Recovery at production size

**Problem.** The manual's figures for one large shard were of release 0.1.0, before cells, audits and warm-up. The recovery gates had not been measured with them.

## Method

6ccdb377 on an idle 32-core virtual machine (AMD EPYC, no AVX-512), whose disk wrote 1.6 to 1.7 GB/s with `dd conv=fsync`. The limit of locked memory could not be raised.
The two sizes alternated, with a new load for each run. [The manual](../docs/reference/benchmarks.md#one-large-shard) has the commands and the table.

0.3.0 was not run beside it: six more loads would have exceeded the hour for which the machine was available.

## What it showed

| Gate | Measured | |
|---|---|---|
| 3.1 M x 768-d serve within 3 s of a reboot, in a valid run | 1.68 to 1.77 s, with a p99 of 39 to 46 ms | The reboot holds. Its run does not, because of the warm restart before it. |
| An empty disk takes at most twice its bytes over the disk's rate | 18.3 to 19.6 s for 14.1 to 14.4 GB, where the disk needs 8.3 to 8.4: 2.2 to 2.3 times | Missed. The donors' share of their capacity was not measured. |
| A backlog of 40 M operations | Not measured | The run reached its limit of 600 s, on a host that delayed it by 179 s. |

- **The warm restart is the invalid one,** with a p99 of 101, 148 and 101 ms. I had expected the reboot to be, as in journal 199.
- **An unfiltered query on 3 M x 128-d takes 460 to 570 µs.** Release 0.1.0 took 136 to 203 on another machine, with a recall that has since been shown to fail on several inputs. The cells that
  cover the graph's blind spots and the audits are the likely difference. The five seconds of this search follow the load at once, when audits are most frequent ([2220](2220-audits-in-the-background.md)).
