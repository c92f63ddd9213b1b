# Data versions and the persistent cache

## Problem

A mount dropped a file's data with the lease on its status. A `chmod`, `utimensat` or `link` on
another machine, a remount, and every expired session fetched it again. The disk cache was a ring in an
unlinked file, read and written under the client's mutex, with 160 bytes of index per block.

## Data version

| Option | Outcome |
|---|---|
| The writer sets it | A mount of 0.1.0 returns the old value as an unknown field after a write. A restricted client could do so on purpose. |
| The shard sets it to the batch's version | The writer cannot predict it: a write and a rename may fold into one change. |
| The shard accepts the writer's value if it lies within the batch, and otherwise derives it | Chosen. Sequences of batches never overlap, so such a value is new. |

## Blocks of a file that is being written

Each write changes the version, so evicted blocks cannot be stored under their final name. A manifest
per version would need a disk read to answer whether a block is cached. The index is therefore ordered
by name, and a rename appends 32 bytes per block and copies no data. It visits each cached block, so
files above 8 MiB are not renamed at each commit. Their entry also keeps all their holes, of which a
status lists only 64. That limit had made random writes into a new sparse file fetch holes.

Three things had relied on the old invalidation or index:

- A credential that may write but not read caches blocks with only its own bytes. A `chmod` keeps the
  data version, so these blocks must never get it.
- The length of a cached block bounds the charge of the next write. A record omits trailing zeros that
  the server may not store.
- The first version invalidated a fetch only when the block was written. But a fetch that includes
  cached blocks does not wait for their commit, and it returned old data if the block was evicted
  meanwhile. `Scale.ConcurrentReadsAndWritesMatchAStringWhileBothCachesOverflow` caught that; 400
  simulation seeds did not.

## Measurements

Real mounts of a local cluster at 40 ms, on 8 CPUs, old and new alternately three times. The two
scripts ran at the same time. The old build is g++ `-O2` and the new one clang `-O1`.

| Workload | Before | After |
|---|---|---|
| Reading 16 MiB again after a remount | 16.82 MB downloaded | 0.01 MB |
| The same after an office cut of two lease periods | 16.83 MB | 0.03 MB |
| Random 4 KiB writes into a new 1 GiB sparse file, last 200 | 31 per second | 5,073 to 5,666 |

A build of 100,000 small files fits in memory, and requested no block before or after. Reading its
outputs took 2.0 s against 1.5 s, in one run with those compilers. 2 million files were not measured.

Of 3,000 simulation seeds, 89 read from the disk cache, 20 evict a segment and 14 meet damage.

## Open

- Only data persists. A new session fetches leases and records again, and with them inline files.
- A crash loses the cached blocks of up to 64 large files that the session has changed.
- After a restore, a version recurs only with its session id. `restored-servers.md` gives that chance.
  The inode id and the sequence must then match too.
- A mount sends `data_version` in any format version. A shard of 0.1.0 rejects that batch, which can
  happen only if a mount is upgraded before the last server.

## Found in review

- A commit invalidated all fetches of its file. A read of 1 MiB beside committed appends was sent 86 times
  in 100 commits, and did not finish. A fetch now has a tag, which is replaced like those of the blocks.
- Renames grew an index file up to the cache's capacity, and a start loads that file whole.
- A cache that could not be opened failed the mount.

[office-cache.md](office-cache.md) continues with the cache on the edges.
