# Following the manual

The README and docs/ were followed on loopback clusters, with ordinary mistakes at each step. Bad
files and bad requests already got errors that name the cause. The gaps were in configuration and in
the generation commands.

| Mistake | Before | Now |
|---|---|---|
| A node has another host's certificate | It joined and was chosen for a move. No peer could connect, and it logged no warning. | It does not start. |
| `--join` without a port | The node waited without naming the address. | It does not start. |
| `deactivate` and `drop` after a failed activation | The only vectors of every item were deleted. | `drop` needs `--accept-data-loss`. |
| A misspelled `--tenant` in `activate` | Success | Success, with the tenant's item count of 0 |
| `--url` with the wrong port or scheme | The HTTP library's message | What the URL must be |

The check of `drop` is in the command, where a flag can override it. It is not atomic with the drop,
and the HTTP and gRPC calls do not have it.

Two filter differences from Qdrant stay: `1` matches a stored `1.0`, and nested arrays are flattened
at any depth. JSON has one number type, and a producer in another language may write either spelling.

## Queries during a backup

Three nodes shared 6 cores of a busy AMD EPYC virtual machine, with data and backups on tmpfs. A
Python client sent 500 linearizable HTTP queries/s to 300,000 x 128-d items, on a fixed schedule.
Periods of 6 s alternated between no backup and continuous full backups of 236 MiB, about 21 a period.

| Period | Query p99 in ms, four runs |
|---|---|
| No backup | 22.1 (the first, 6 s after a restore), 2.6, 2.3, 1.8 |
| Backups | 4.7, 5.1, 5.4, 3.2 |

This covers the CPU cost only. Backups are not paced, and a slow disk or link was not measured.
