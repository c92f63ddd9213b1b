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

On its own that makes each plain read of an `O_RDWR` descriptor take the exclusive lease, so two readers
would recall each other. With `FUSE_DIRECT_IO_ALLOW_MMAP` (Linux 6.6) those descriptors are direct:
reads share the lease, appends are not split, and `mmap` drops the pages that were filled earlier. On
older kernels the daemon drops them before it answers the first such open.

A small build (100 compilations, an archive and two links) sent these requests:

| Request | Cached | Direct |
|---|---|---|
| GETATTR | 1,400 | 411 |
| GETXATTR | 1,067 | 3 |
| READ | 1,252 | 1,376 |
| OPEN, LOOKUP, WRITE | 10,909 | 10,886 |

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
