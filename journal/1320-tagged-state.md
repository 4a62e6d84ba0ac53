# Protobuf for the state of shards and the catalog

**Problem.** The state was postcard, derived from the live types. Each new field needed a trailer and a format number: the shard state had four, and a field added to an API message such as `TenantLayout` would have made old snapshots undecodable.

**Choice.** From cluster version 4 the state is protobuf, in hand-derived prost messages. A base file is the delta from the empty state, so there is one message and one conversion. The positional formats have their own structures, which convert to the messages (shard) or to the live types (catalog).

| Option | Verdict |
|---|---|
| Derive `prost::Message` on the live types | No copy, but `Arc`, `imbl` maps and Rust enums do not fit, and the format would again be spread over ten files. |
| A `.proto` in the API crate | Every change would rebuild the workspace, and the messages would be public. |
| Keep the encoders of all four positional formats | 0.3.0 reads format 6 at every cluster version, so one encoder suffices. |
| Keep the positional delta encoder | It is needed only during a rolling upgrade. Whole state files cost 2.2 MB each at 100,000 tenants instead of 2 kB, in about the same time. |

**Unknown content.** prost skips unknown fields, so an older build would drop them at its next save. The decoder compares the decoded message's `encoded_len` with the input, which finds a skipped field at any depth. A list of required features would do the same, but can be forgotten. A state that did not decode used to count as damaged, which lets recovery discard it; it now stops the replica. In the other direction, the positional encoder decodes its own output, and the tagged format is used if anything is lost. That is the case for a model name in a new shard's spec before its first command.

**Failure.** The first version failed `successive_snapshots_free_a_disk_on_which_the_compacted_segments_do_not_fit`: the state that lists subsets of old files grew from 4,741 to 5,197 bytes, and no longer fitted. A varint for the file length was not enough. A subset now stores a bitmap where that is smaller than the gaps.

**Cost.** One shard of 100,000 tenants with one row each, on a simulated file system. Release builds, alternating, three runs each, on 4 cores of a machine with a load average of 50, so the ranges are wide. The second figures add a deduplication record for each tenant.

| | 0.3.0 | Version 4 |
|---|---|---|
| State file | 2.18 MB; 5.95 MB | 2.88 MB; 7.15 MB |
| Delta for 100 tenants | 2.4 kB; 8.2 kB | 3.1 kB; 9.7 kB |
| First save | 227–494 ms; 242–365 ms | 326–454 ms; 276–459 ms |
| Next save | 235–399 ms; 212–345 ms | 230–317 ms; 208–215 ms |
| Load of the state alone | 53–56 ms; 79–132 ms | 47–76 ms; 75–80 ms |
| Whole restore | 916–1,506 ms; 829–1,455 ms | 1,117–1,225 ms; 910–1,395 ms |

The files are 20 to 32% larger. The differences in time are within the noise. A delta no longer repeats every placement.
