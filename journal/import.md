# Import

## Problem

`cp -a` through a mount creates a few thousand files a second, and all on one shard, because a
session creates objects on its home shard. The target is 200,000 small files/s.

## Design

One thread and one session per worker, on the client library. Session `i` has home shard
`i mod shards`. An import is therefore an ordinary client: leases, space grants and validation apply,
and others can use the file system meanwhile. Ingesting RocksDB tables would be faster (2 million
records/s per core in a storage benchmark), but would bypass all of that and Raft. It was not built.

- **Dividing the tree.** A worker walks depth first and keeps its work until another is idle, because
  each move costs a recall of the parent. It then gives away its shallowest pending entries. The
  receiver creates these directories itself, so that they and their files are on its shard. Private
  staging directories with a final rename would avoid all recalls, but a resumed import would have to
  find and match them.
- **Resuming.** There is no checkpoint file. The modification time is the last mutation of a copy,
  and a session's mutations commit in order, so a file with the source's time and size is whole.
- **Permissions.** An object is created with its final owner, mode and ACL in one mutation. Two cases
  need more. A set-group-id parent imposes its group, so the child starts with mode 0. Set-id bits
  and capabilities come with the last mutation, so that no partial program has them.

## Measurements

Five servers with 4 cores, five replicas, TLS; the importer on an 8-core machine with the source in
its page cache; AMD EPYC virtual machines whose network is a tunnel that uses their own cores. The
times include opening the sessions and the final commit. Directories hold 50 files.

| Tree | Files/s, three runs |
|---|---|
| 1,000,000 files of 256 bytes | 193,000; 228,000; 241,000 |
| 250,000 files of 4 KiB | 30,700; 31,600; 23,700 (93 to 121 MiB/s) |
| The first again, nothing to copy; 10 and 60 sessions, one run each | 50,900; 124,000 |

An earlier cluster of the same shape gave 160,000 in its first run and 234,000 later. The first run
was the slowest on both; the cause was not found.

| Limit for 256-byte files | CPU per file | Files/s |
|---|---|---|
| Only `openat`, `fstat`, `flistxattr`, `pread`, `close`, in 10 threads | 11 µs | 610,000 to 690,000, measured |
| The importer, on 8 cores | 20 to 23 µs | 350,000 to 400,000 |
| Each server, which stores every file, on 4 cores | 4.4 to 8.4 µs | 480,000 or more |

The importer is the lowest limit, and half of its time is the source's system calls. It keeps about
4.6 of its 8 cores busy; the tunnel's share was not measured. With 4 KiB files each server spends 43
to 71 µs per file, so 4 cores allow at most 55,000 to 90,000 files/s. There the target would need
820 MB/s into every server.

## Shapes that were slow

One loaded host with three servers, one run each, so only the large ratios mean anything.

| Tree | Cause | Change | Files/s before | After |
|---|---|---|---|---|
| 200,000 files, repeated | Every session prefetched the whole tree, and evicted it | `prefetches_trees = false`; unchanged times are not written | 6,600 | 46,000 |
| 5,000 files with 5 names each | Five sessions took turns on each file | The session that holds the file creates its links | 560 | 22,000 |
| 20,000 sibling directories of 3 files | Their parent became hot, so each name cost a round trip | A long list is shared only if 16 samples have large subtrees | 8,100 | 65,000 |
| One directory of 400,000 files, repeated | It exceeds the cache, and was visited in inode order | Visit in position order, and list before each lookup | unfinished after 60 s | 35,000 |

Wrong guess: sampling would help a repeated import too. It left one session waiting for a reply per
directory (1,400 files/s against 5,000), so only new directories are sampled. Turning off jemalloc's
purging, which is 8% of the profile, saved CPU but no time.

One directory is still filled by one session, at about 50,000 files/s.

## A wide destination directory

2,000 subdirectories directly in the destination took 26 s, against 0.2 s with one session. The destination
is created before the walk, so it counted as an existing directory and was not sampled. A list is now
sampled whenever the target lacks more than 256 of its entries.

That left 0.28 to 0.30 s against 0.17 to 0.19, for opening and closing nine idle sessions. A worker now
opens its session with its first share: 0.15 to 0.17 s in both cases.
