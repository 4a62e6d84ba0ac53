# 095: A slow bulk load on an idle machine

## Problem

On an otherwise idle 32-core virtual machine, with 4 cores for each node, one tenant loaded in 205 and
147 s. A busy machine of the same size took 73 to 92 s (journal 079). The `baseline` tag took 178 to 192 s
on the idle one, so bulk linking seemed to gain nothing there. That machine no longer exists, and its CPU
model was not recorded. **The cause is therefore not proven.**

## Evidence

- **The 205 s run was not on an idle host.** Over the run that included it, the virtual CPUs waited 107 s
  for physical ones. The other four runs waited 4 to 8 s.
- **A CPU without AVX-512 VNNI would explain the rest.** With the AVX2 kernels forced on a Zen 5, the index
  alone took 119 µs per row instead of 50 (400,000 rows, one run each). That is 2.4 times, against the 1.6 to
  2.0 to be explained. The dense kernel needs about eight times the instructions without VNNI, and
  `baseline` has no such kernel. Search, which waits for memory, was only 1.3 times slower on that machine.
- Page faults are too small a cause: zeroing pages is 8 to 11% of a load's profile.
- SMT siblings could not be tested, because these virtual machines report one thread for each core.

## Change

With AVX2, the scalar selection of near rows was 11% of the profile. It now builds a mask of sixteen
comparisons at once. Its gain was not measured.

To tell the two cases apart, record `grep -c avx512_vnni /proc/cpuinfo` with any ingest figure.
