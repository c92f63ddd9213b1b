# Rules that depend on the calling process

Times are medians from a local cluster at 40 ms without polling, in two alternating runs on a shared
machine with 32 CPUs and a load average of 40 to 52. The old version is a release build and the new one
has `-O1`, so only large differences mean anything.

## A change through a read-only descriptor

Read-only opens set `NOFLUSH`, so `fchmod` and `close` followed by a crash lost the mode. A directory
never sends FLUSH. SETATTR names no handle unless it truncates.

| Option | Outcome |
|---|---|
| FLUSH for every open | Not built. It doubles the awaited requests of a read-only open, which [dominate a compile](kernel-performance.md#opens), and misses directories. |
| Save in RELEASE | `close` does not wait for it. Rejected from the source. |
| Save in every SETATTR of a directory or of a file that is open for reading | Not built. `tar` would save up to three times per directory. |
| The same, unless `/proc/TID/syscall` shows a call with a path | Chosen. |

| µs | Before | After |
|---|---|---|
| Read-only `open` and `close` | 18, 20 | 22, 18 |
| `chmod` of a closed file | 14, 17 | 18, 17 |
| `chmod` of a directory | 26, 32 | 42, 128 |
| Read-only `open`, `fchmod` and `close` | 33, 35 | 1,698, 3,974 |

A preempted caller shows no system call until it sleeps, so the request then waits on a timer. That is
the likely cause of the 128 µs. An unknown call saves, so a wrong guess costs only time.

## Signals

The first release failed a waiting request with `EINTR` for six termination signals, with or without a
handler. Five `O_DSYNC` appends under `SIGHUP` then stored some records twice.

Cancelling only requests that have changed nothing is not enough: a cached `O_DSYNC` write is a WRITE
and an FSYNC, and `close` follows its writes. The daemon cannot see `SA_RESTART`, and
`fuse_dev_do_write` refuses `ERESTARTSYS`. So only a signal that ends the process cancels.

Testing for `SIGKILL` alone is not enough either. The kernel converts a fatal signal only if a thread has
no other one pending, and never converts one that dumps core.

## `ETXTBSY` across mounts

An OPEN from `execve` carries `FMODE_EXEC`, and its RELEASE follows the last mapping.

| Option | Outcome |
|---|---|
| Refuse the recall of a running program | A stalled recall ends the session, and `chmod` or `unlink` would wait too. |
| Register a running program only when its lease is recalled | Not built. It makes the execution free, but cannot tell an execution about a writer. |
| A lock for every open for writing | Not built. It adds one or two round trips to the open of every file of another mount. |
| A delegated lock, for executions and for writers of executable files | Chosen. |

Executions must share, and so must writers. That needs no new mode: an execution locks all bytes shared,
and a writer locks one random byte exclusively. The shard's only change is that it grants an execution no
exclusive delegation, which would make the next mount wait for a dead one.

Restricting the writer's lock to executable files left two gaps. After `chmod 644` a running program was
unprotected, so the access record now remembers that a file was executable. A file can also become
executable while it is open, so `chmod` and each write check too.

The first execution of a file whose creator is still mounted took 96 and 92 ms, against 135 and 12 ms
before, when it depended on the prefetch. A repeated one took 4.1 ms, against 4.0.

## Stores after a lost lock

| Option | Outcome |
|---|---|
| Check the opener of the handle in a write-back | Built and deleted. It accepted the store if the holder closed the locked file first, and the handle can be that of any process that maps the file. |
| Read the holder's `/proc/PID/maps` | Not built. It needs the holder's `mmap_lock`, which `munmap` holds while it waits for a write-back. |
| Discard every write-back of a file that the holder has open with `O_RDWR` | Kept only for races. It also loses the stores of other processes, so it blocks the mount until `epochfs recover`. |
| Reserve no page of such a file, as on a full file system | Chosen. The store fails before it is made, at the price of `SIGBUS` for other processes that map the file. |

## Fairness between SQLite writers

Two processes committed one row at a time in WAL mode for 15 s, at 40 ms and a load average of about 60.

| Writers | Commits of each | Longest transaction |
|---|---|---|
| On two mounts | 53 and 19, 60 and 9, 16 and 9 | 5.2, 4.3 and 7.0 s |
| On one mount | 2,296 and 1,104, 1,423 and 2,773 | 3.0 and 4.3 s |
| On ext4 | 3,854 and 1,679, 2,299 and 2,221 | 3.8 and 7.5 s |

A writer waits as long on ext4. SQLite never waits for a lock: it tries `F_SETLK` and sleeps for up to
100 ms, while the other writer locks again at once. The shard therefore has no waiter to queue. Keeping a
free lock for a refused session would make `F_SETLK` fail without a holder, so it was not built.

## The watchdog

Giving each notification thread its own clone of the device had covered requests that the daemon had
read. It missed a lock holder whose request was still queued: on Linux 6.1, one thread and two callers
were still blocked 10 s after `SIGKILL`. A write to the connection's `abort` file covers both, and the
clones are gone.

A pipe or a pidfd cannot tell the watchdog, because the blocked thread keeps the process and its
descriptors alive. `PR_SET_PDEATHSIG` fires when the forking thread exits. A core dump stops all threads
before any exits, so the watchdog also polls `CoreDumping` in the daemon's status.

A kill of the whole cgroup takes the watchdog too. Leaving the cgroup would hide it from the service
manager, and was not built.

## Directory offsets

I assumed that 32-bit programs failed on inode numbers. They also failed with numbers below 8, on the
62-bit hash that was the offset. ext4 shortens the hash for such callers, but a FUSE request does not
identify them, and the kernel shares one cached listing among all.

An offset is now a 31-bit bucket of hashes. An entry whose successor is in the same bucket gets a long
offset, because a short one would skip or repeat an entry. A listing ends at a bucket's boundary, so an
offset does not depend on how the leases were granted.

Inode numbers still need 64 bits outside shard 0. Packing the shard into fewer bits would last only for
the first 2^27 files of a shard, and would change every number at the upgrade.
