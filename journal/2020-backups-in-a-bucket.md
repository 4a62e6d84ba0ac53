# 2020: Backups in a bucket

## Problem

Users keep backups in S3. `raftvec backup` wrote only a directory, so the 650 GB of the target deployment would pass through
one machine's link and disk, and then through `rclone`.

## Options

| Design | Verdict |
|---|---|
| A `FileSystem` over `object_store`, below the existing `Repository` | Not built. The data would still pass through the command, and the repository renames and writes at offsets, which S3 cannot. |
| `object_store`'s `LocalFileSystem` for directories too | Not built. The nodes would write to a path that a request names, or the command would need a second transport anyway. It also lacks the lock and the resumable partial files that directories have. |
| The command sends presigned URLs, and the nodes need no credentials | Not built. A request could then make a node contact any host, and a continuous backup has no command. |
| One code path for capture, records, retention and restore, over an enum with the nine operations that differ | Chosen |

An object has the bytes of the file on disk, so a copy of a prefix is a backup directory. A test restores one.

## What the crate's source showed

- Without credentials, `AmazonS3Builder` asks EC2's metadata address, on any machine. raftvec refuses at once instead, and uses an
  instance's role only if `AWS_METADATA_ENDPOINT` is set.
- An error has the whole response body, and S3's error documents repeat the key id and the signed headers. Only the `Code` is kept.
  clap repeats an invalid value, so it does not parse bucket URLs.
- The bucket's name is formatted into a host name without a check. `BucketUrl` allows only S3's own characters.
- `PutMode::Create` is retried after a server error, so `AlreadyExists` can be our own first attempt. The object is read back.
- A multipart upload takes no condition and is not aborted on drop. Data files are named by their content, so they need no condition,
  and a guard aborts the upload. A killed node still leaves parts, which needs a lifecycle rule.
- Listing follows all pages. The default retries last 3 minutes; 30 s lets another replica be tried.

## No lock

A directory's `flock` kept `--keep` from removing a file that a concurrent backup had just decided to reuse.

| Design | Verdict |
|---|---|
| A lease object with conditional updates | A killed catalog leader would block the next one for the lease's length, against a limit of 60 s between points. |
| Only a grace period | It does not protect an old file that becomes used again, as when a shard returns to its earlier source replica. |
| Each side stores a claim with its files, and then reads the other's | Chosen. Nobody waits unless the same file is on both lists. |

The remaining assumption is that no request is executed 10 minutes after its sender last checked its claim's age.
A restore stores nothing, so that read-only credentials suffice. It fails if its backup is removed meanwhile.

## Cost

One node, debug build with optimized dependencies, SeaweedFS 4.18 over loopback without TLS, all on two loaded cores of a 32-core
virtual machine: 405 MB took 6.4 s, and the node's process 1.35 s of CPU, or 3.3 ms for each MB; a second run took 4.4. A peer transfer costs its donor 1.3 ms with
TLS. The upload also computes SHA-256 for the request's signature, which `AWS_UNSIGNED_PAYLOAD=true` would skip; that was not measured.
Nothing was run against S3 itself.

SeaweedFS holds its first upload until 15 s after its start, which is most of each test's duration. Its parts connect through
sockets in `/tmp` that are named by port alone, so concurrent servers need distinct ports as well as addresses.
