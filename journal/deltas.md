# Deltas on the uplink

## Problem

Twenty machines behind 100 Mbit/s built 2.7 times slower than on an unlimited link, because each uploaded
all its outputs ([office-builds](office-builds.md)). Outputs with debug information contain their directory, so
exact digests find little. [docs/performance.md](../docs/performance.md#repeated-uploads) has today's figures.

## Where the encoding lives

| Option | Outcome |
|---|---|
| Stored chunks and references | Not built. It needs new records, receipts, a cluster-wide barrier for garbage collection, and space that a deletion no longer frees. A collection bug loses data. |
| On the link, against the committed file that a base came from | Not built. `git clean` deletes an executable moments after its upload, just when the other machines need it. |
| **On the link, against caches in the office and on the servers** | No stored format changes, and any failure costs only a second upload. A base needs no depth limit. |

Stored references would add what this design cannot give: the servers still validate, replicate and store
every restored byte, so a build that crosses the link in 2 MB costs them as much as the first one. They
would also make a copy free after the caches have dropped its source, or if the office has only read it.

## Choosing the codec and the bases

An offline program encoded three Catch2 checkouts with their debug builds, one after the other, each in
another directory. Each has 156 MB, or 36.4 MB with zstd 3 per chunk. Each row changes one thing. The
byte counts are deterministic, and the CPU times are single runs.

| MB sent | First build | 3 commits away | 27 commits further | CPU of the last one's deltas, s |
|---|---|---|---|---|
| **As built** | 26.5 | 1.45 | 4.35 | 1.1 |
| zstd 3 with the bases as prefix and long-distance matching | 26.6 | 3.25 | 8.10 | 1.1 |
| One base instead of four | 31.3 | 1.58 | 5.59 | 0.9 |
| Also the last chunk with the same file name and offset | 26.5 | 1.40 | 3.83 | 1.2 |
| No acceleration in data without matches | 26.5 | 1.42 | 4.13 | 1.5 |
| The same with features of 32 bytes; of 64 bytes | 27.9; 28.4 | 1.51; 1.54 | 5.02; 5.14 | 1.4; 1.3 |
| Features of 32 bytes, and no delta unless the bases cover 30% of them | 29.2 | 3.60 | 7.55 | 1.0 |

- The executable is most of each delta, and it is linked last, so the final flush waits for it. Its
  offsets shift every few bytes. That is why bytewise corrections halve the result of zstd.
- Names were dropped. `ar` and git write under temporary names, and features also find an archive's
  members among the objects: the first build's archives take 0.6 MB instead of 7.4.
- I expected bases with few common features to be useless. They are the executable's: with shifted offsets
  few substrings survive, and the delta is still small.

## Smaller decisions

| Question | Choice |
|---|---|
| How a batch omits a chunk | It has zeros there, which the link's compression removes. The coordinator then sees the true size before it decodes, and its limits on memory apply unchanged. |
| A missing base | The whole batch is sent again, and all its chunks become bases. A list of the missing ones would save bytes only after the loss of a server or an eviction. |
| When others may use a base | After its batch is committed. Earlier they would name bases that the servers lack. |
| A batch that somebody waits for | The first goes at once as it is, and each further one when the link could take it. Sending all at once would lose their deltas at every recall. Such a batch adds no bases. |
| Who may use a base | The servers decide by the session's credential. The office cache cannot, so its keys derive from a secret. |

## On real mounts

With deltas, a later build of the office uploads 2 to 3 MB instead of 58, and the link no longer matters. No run
separates this from the folding of temporary files, which leaves at least the 36 MB above.

- The five servers used 680 CPU seconds and wrote 82 GB for 60 builds with 8.7 GB of outputs: 78 s and 9.4 GB
  per GB, with `-O1`. Their caches of bases held 0.7 GB. Stored references could avoid most of those writes, and 200
  machines would need that or about ten times the servers.
- For new incompressible data, the bases add about 7 CPU seconds and 0.8 GB of writes per GB on the servers,
  and 9 s and 1 GB on the edges.
- I expected the first builds to saturate the link, since all start together. They upload 7 MB on average,
  because the fastest machines supply the bases. Equal machines would do worse. Encoding a batch only once the
  link has room for it should help then, and was not built.
- In one of four office runs, 6 batches of two mounts were not decoded and were sent again. The cause was
  not recorded.
- A copy of 400 MiB uploaded 350 MB on a local cluster with 17 GB of free disk, and 0.9 MB with 60 GB. The smaller
  office cache probably evicted the bases for the blocks that the copy read.

## Not done

- **Copies of data that is no base.** A mount could remember the hashes of the blocks that it reads, and name
  their file range as a base, which the coordinator would read under the session's lease.
- **One copy in the office cache.** A written file is there both as blocks and as bases.
- **A recall behind a batch that is already encoded** waits for its second upload if a base is missing, and up
  to 2 s more if a server's cache stalls.
- **A recall behind many small files is slower, which it must not be.** In `epochfs bench hot-recall --clients 10`
  (100,000 files of 256 bytes, `-O1`), the last waiter took 2.45, 2.93 and 2.50 s without deltas, and 2.82, 4.19
  and 2.76 s with them, in alternating runs. It has not been profiled. These batches have no chunk, but wait for
  an encoder to find that out. Counting large writes at the seal would let them bypass it.
