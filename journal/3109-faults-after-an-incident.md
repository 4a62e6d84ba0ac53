# 3109: The simulation continues after a replacement or an override

## Problem

Each run ended with its incident, and then only started all nodes. Three losses that tests of real processes found need a further fault: [3101](3101-incarnation-on-a-stalled-disk.md),
[3102](3102-snapshot-of-an-overridden-history.md) and [3103](3103-demotion-survived-the-override.md).

## Decision

The plans from seed 2,000,000 on add three incidents, each chosen at random:

- A machine is replaced while a minority's disks are full. All are killed, and that minority starts beside the first machine.
- An override continues from a lagging minority. The missing one returns while one resumed replica has lost its disk or its snapshots, and the others are down.

Adding them to every plan lost, because the fixed seeds of the existing tests would have run other workloads.

## Results

| Mutation | First run that diverges |
|---|---|
| `KeepMarkerWithoutIncarnation` | 0 |
| `FetchSnapshotOfAnyHistory` | 0 |
| `KeepDemotionAfterOverride` | 1 |

The first 16 seeds found [3107](3107-no-snapshot-after-an-early-download.md). After its fix, 200 seeds had no violation.
