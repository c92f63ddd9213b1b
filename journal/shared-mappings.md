# Shared writable mappings

## Problem

The kernel sends no request for `mmap` or when a page becomes dirty. A page that was read under a shared
lease could be changed, and its write-back then undid another mount's saved write, restored an erased
secret, ran in the next session, or failed for lack of space after a linker had exited. The daemon also
read all write-back requests into memory, and each save dropped the pages of every read-write file.

## Options

| Option | Outcome |
|---|---|
| Refuse `MAP_SHARED` | Breaks linkers, SQLite and LMDB. |
| Take the lease at the write-back, and merge the changed bytes | Needs a copy of each page, and gives neither space nor ordering. |
| Reserve only the pages that a fault fills | A mapping also reaches pages that another descriptor has read. |
| Reserve every page while a read-write descriptor is open | Chosen. |

The first such open drops the pages that were filled earlier.

## Cached or direct read-write descriptors

Reserving makes each plain read of an `O_RDWR` descriptor take the exclusive lease. With
`FUSE_DIRECT_IO_ALLOW_MMAP` (Linux 6.6) such a descriptor can bypass the page cache and still be mapped.
Both designs were built; the direct one is in commit f6afcf6.

| | Cached | Direct |
|---|---|---|
| `read` into a shared mapping of 2,048 pages, while another mount calls `stat` every 2 ms | 0 pages lost | 350 to 700 lost |
| The same on one mount, while another process only maps the target | 0 | 1 to 3 lost |
| 20 alternating reads by two mounts, round trip 40 ms | 4.3 s | 3 ms |
| SQLite scan: READ requests, daemon CPU time | 180, 0.03 s | 50,120, 0.62 s |
| Repeated `mmap`: READ requests | 129 | 5,160 |
| Small build: GETATTR, GETXATTR and READ requests (cached: 0.1.0) | 1,400, 1,067, 1,252 | 411, 3, 1,376 |

Direct was chosen first, and its loss was taken for a rare race. But a direct read pins its buffer, and
`invalidate_inode_pages2_range` drops pinned pages, so any recall or `mmap` of the target loses data
without an error. Cached was chosen, and readers on several mounts pay for it. Only descriptors with
`O_APPEND` stay direct, because the page cache splits their records.

## Space

A reservation holds the growth of each block in the session's grant, which is zero for a stored block.
The file's `fallocate` reservation counts first. Using that persistent field for mappings too would have
made a read a mutation, and leaked space after a crash.

On a full file system the daemon must tell a fault from a `read`, and the request does not. It reads
the caller's system call from `/proc`. A read is served, and its pages are dropped at once. The first
version took every fill through a direct descriptor for a fault, but `sendfile` fills pages too. The second
took every fill during a `read` call for a read, but the promise check stores into its mapping with a
`read` from a pipe. The call must now read this file, and show no fault on its stack. Asking
the servers again for each read took 25 s for 1 MiB in the emulated guest, so a refusal is remembered.

## Write-back

- A write-back inside a recall must need no other lease, or it would queue behind the waiter of that
  recall. So it skips missing pins, the file is not evicted, and its lease is not downgraded when idle.
- Lowering `max_background` would bound the memory, but waiting read-ahead could then fill the queue and
  block the write-back that its recall needs. Waiting data goes to a file instead. Writing 400 MiB over
  50 Mbit/s peaked at 44 MiB with a limit of 64 MiB.
- Before Linux 6.16 a page under background write-back is clean and unlocked, so an invalidation does
  not wait for it. The daemon also waits until the device's queue has been empty.
- A save writes back only its own file. A reader of a mapping had been slowed 300-fold by the closes of
  another process, and now keeps 83% of its rate.
- Lost pages block further mutations like discarded epochs, because the lost store may have erased a
  secret.
