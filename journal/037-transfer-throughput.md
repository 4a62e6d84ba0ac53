# 037: Transfer throughput

## Problem

`empty-disk` took 4.5 to 6.1 s (012). Its bound is 1.3 times the live bytes over the lower of the
link and disk rates. Over loopback, that is the disk.

## Roofline

A test program wrote 560 files of 4 MiB (2.35 GB) from 16 threads on 4 cores, and synced each file.
Both machines are AMD EPYC virtual machines with ext4. The 32-core one was compiling meanwhile.

| Seconds | 32 cores | 8 cores, newly started | 8 cores, later |
|---|---|---|---|
| 1 MiB writes, directory synced for each file | 1.44, 1.44 | 2.79, 2.74 | 1.38, 1.85 |
| 1 MiB writes | 1.33, 1.47 | 1.92, 2.09 | 1.33, 1.90 |
| 2 MiB writes | 3.14, 2.90 | 1.57, 1.99 | 2.36, 2.92 |
| 2 MiB writes with `O_DIRECT` | 3.88, 2.25 | 1.39, 1.98 | 1.82 |

The roofline is therefore 1.1 to 1.8 GB/s.

**Aligned 2 MiB writes were the plan,** because the page cache then holds huge pages, which a restore
maps faster. In two of three columns they lost a second or more, with several times the system time.
The probable cause is the first touch of huge pages that the hypervisor has not backed. Downloads
keep 1 MiB writes. `O_DIRECT` gained nothing reliably, and the restore would have to read the files.

## Changes

- Up to eight connections per donor, opened only while all others are busy. One task drives each end
  of a connection, so one connection is limited to one core.
- A received block is a slice of the response, not a copy. The checksum now precedes the data, which
  spares the donor a reallocation of each block.
- The directory is synced once per 16 MiB of new files. A power loss can cost that much more.

Loading is not overlapped with the download: since files are mapped, a restore takes about 0.5 s.

## Results

The three changes and pacing (036) were measured together, not one by one. The runs alternate, on
the 8-core machine, with 1.2 M x 128-d in 2,000 tenants.

| Download, GB/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before (`9c45255`) | 1.21 | 1.37 | 0.95 |
| After | 1.75 | 1.46 | 1.88 |

So pacing does not slow an uncongested link. At 3 M x 128-d, with one tenant:

| Server | GB | Download, s | Restore, s | Time to serve, s | Query p99, ms |
|---|---|---|---|---|---|
| `59f1909` | 2.6 to 2.8 | 1.43, 2.04, 1.88 | 0.38, 0.46, 0.41 | 2.02, 2.92, 2.61 | 80, 80, 57 |
| `8965aea` | 2.7 to 2.8 | 2.28, 2.40, 2.45 | 0.60, 0.62, 0.56 | 3.34, 3.41, 3.27 | 156, 198, 162 |

The download runs at 1.15 to 1.85 GB/s, which is the roofline's range. Time to serve is 1.4 times the
download, so the bound of 1.3 is missed. Why the second series is slower is not known.

**All six runs are invalid** by their query p99. The three nodes and the load generator shared 8
cores, where the scenario is defined for 14. An earlier run on such a machine, before these changes,
had 127 ms. The cause was not isolated.
