# 039: Benchmark inputs beyond the reference data

## Problem

Every figure came from numeric ids without payloads, one generation, k = 10 and gRPC. A change could
be tuned to that without anyone noticing.

## Decisions

- **Payloads are a function of (tenant, id, revision),** like the vectors. The checker therefore
  tests each hit against the filter and its returned payload against a 32-bit hash, and stores
  nothing more. Two new deliberate defects in the checker's test show that both checks work.
- **Filters are ranges over 1,000 uniform buckets,** so any selectivity from 0.1% is one option. They
  are independent of the vectors. Correlated filters are measured in process only (065).
- **Real embeddings come from a file.** No data set was reachable, so we embedded 320,000
  definitions from Debian's WordNet, GCIDE and FOLDOC packages with all-MiniLM-L6-v2. Rows beyond the
  initial ones supply queries and replacements, and repeat. Under writes, the collection therefore
  gains exact duplicates, which real traffic would not have in that number.
- **HTTP requests go to the nodes in turn** and skip a node that refuses the connection. There is no
  readiness probe, so a few queries reach a starting node and get a 503.

## Mistakes

- The content check did not ask for payloads at first, and reported every row as damaged.
- The same change broke the Qdrant driver, which only a Cargo feature builds. CI now lints it.
- The record of queries was one growing vector behind a mutex. At 100,000 queries/s, each doubling
  would copy hundreds of megabytes while all queries wait, so it is now a list of chunks. That was
  reasoned, not measured.
- Four cores no longer suffice for the load generator when a query costs the servers under 80 µs.
  In a profile, generating vectors was about 15% of its time; the rest was allocation, the client and
  the record. See 079.
