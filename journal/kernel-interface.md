# Keeping the kernel's caches coherent

Speed is in [kernel-performance.md](kernel-performance.md), and mappings in
[shared-mappings.md](shared-mappings.md). Kernel behavior was read from the sources of Linux 6.1, 6.12
and parts of later releases, and tested on 7.3 and in an emulated 6.1 guest. The machine was shared
with other builds (load 50 to 100 on 32 CPUs), so counts are reliable and times are not.

## Problem

A lease may be released only once the kernel stops answering from what it cached under it. Two
notifications can block:

| Notification | Waits for |
|---|---|
| `INVAL_ENTRY`, expire-only too | the parent's `i_rwsem`, held during LOOKUP, READDIR and every entry mutation |
| `INVAL_INODE` with pages | the page locks of an unanswered READ or partial-page WRITE |

The request that holds the lock may wait for a lease, and that lease for this notification: on the
same client, or through a second client in the same state. Two `mkdir` calls for one name that both
kernels cached as absent are enough.

The first design had six components, and decided from durations what the kernel had done. Each
duration became a wrong answer on a loaded machine. One state machine replaced them:

| Assumption | Failure | Replacement |
|---|---|---|
| A thread applies its reply within 500 ms | A `nice 19` caller cached an old size | Wait without a limit |
| A request arrives within 100 ms of its start | The kernel may ignore a reply that counted as applied | Read the kernel's copy back |
| A page job that stalls for 2 ms is blocked | Mappings saw old pages after the release | Skip the locked pages, and wait for the rest |
| A name is gone 250 ms after its timeout | Old names after a suspend | Keep no expiry times |
| A reader is done 20 ms after its last request | `lseek` returned the provisional size | No provisional size |
| A moved dentry is dropped within 500 ms | `ESTALE` beside other renames | Move it for the caller |

Three more bounds were replaced later. [Kernel caches](../docs/kernel-caches.md#durations) lists the rest.

| Assumption | Rejected | Replacement |
|---|---|---|
| A thread that has used 500 µs of CPU time has applied its reply | `utime` in `/proc` is scaled from the total, so it also grows in the kernel. A count of context switches misses a thread that never sleeps. | A perf event that samples only user mode |
| The rename lock is free within 30 s | | No limit |
| A thread sleeps within 50 ms of an empty SETATTR | | Postpone the request until it does |

## Names

| Option | Outcome |
|---|---|
| Wait for the dentry's timeout | Correct, but stalls for up to a lease period. Kept as the last resort. |
| Zero timeouts in contended directories | Does nothing for the first conflict. Kept as a supplement. |
| `INC_EPOCH` | Takes no lock, but every dentry of the mount then goes through `d_invalidate`, which breaks `getcwd`, detaches submounts and drops unused inodes with their pages. Rejected from the source. |
| Fail the blocking request with `ESTALE` | The blocker is usually a LOOKUP. `mkdirat`, `mknodat`, `symlinkat` and `linkat` do not retry an error of that LOOKUP, and `getdents` retries nothing. Rejected from the source. |
| Fence the directory, release the lease, expire later | Chosen. |

Invalidating attributes takes no lock, and with `default_permissions` each path walk checks the
attributes of every directory. So while all replies carry a zero attribute timeout for a directory,
every use of it sends a GETATTR, and postponing that GETATTR postpones the use.

The holder of the lock sends one too (`may_create`, `may_delete`, `getdents`, `setxattr`), and
postponing it blocks the notification until the dentries time out. The request does not say who sent
it. The test was eight processes on two mounts that each make four random calls on four names, in one
new directory per round:

| How the caller is classified | Result |
|---|---|
| System call number from `/proc/TID/syscall`. Entry mutations get `ESTALE` once, which the VFS retries after unlocking | A 15 s stall within the first rounds of every run: `setxattr` also holds the lock |
| Attribute calls are restarted too | Stalls in rounds 4 and 5: a restarted call met a second fence, and cannot be restarted again |
| A fence expires all names of its directory | One stall in about 200 rounds. Probably a new call with the same registers as an earlier, restarted one. `open(O_CREAT)` also leaked `ESTALE` when another mount put a symlink at the name |
| Kernel stack from `/proc/TID/stack`: only a path walk waits | No stall, unexpected error or difference between the mounts in 220 rounds |

The stack is exact, but needs root and the names of three functions of `fs/namei.c`. The third row
remains as the fallback for other mounts. A rename moves a dentry with its timeout, and so out of the
reach of a pending expiry; its target is fenced in that case.

Recalled names of idle files used to be dropped, so that the kernel would forget removed files. That
detached bind mounts, and marked running programs `(deleted)`. They are now expired, and
`FUSE_NOTIFY_PRUNE` releases the inode. Before Linux 6.18 the daemon still drops them, unless some
mount table has a mount point of that name. A mount made between that check and the drop is detached.

A LOOKUP that finds a moved directory makes the kernel move its old dentry, for which it only *tries*
two locks, and then fails with `ESTALE`.

| Option | Outcome |
|---|---|
| Drop the old dentry, and wait for the FORGET or for blocked renames | A dentry in use stays, and half of the calls failed beside a rename loop. |
| A second node id for the directory | Two kernel inodes that local changes do not keep coherent. Not built. |
| Fence the new parent, and repeat the lookup on the daemon's own thread | Chosen. The kernel's retry waits at the fence. 0 of 15 calls fail. |

Each moved directory still cost one of the call's restarts, so a path with two of them failed in 38 of 48
tries. The request does not carry the rest of the path. Only the last option was built:

| Option | Outcome |
|---|---|
| Hold the LOOKUP, and move the dentry to a private name in the new parent | The caller holds that parent's lock, so any queued writer deadlocks it. `getcwd` would show the name. |
| Answer with a symlink, whose READLINK holds no lock | `lstat` and `O_NOFOLLOW` would see it. |
| Move every directory whose access key was recalled | After a lapse those are all, and each can wait for a disconnected office. |
| Read the paths from `/proc/TID/mem`, and walk them while the restart waits | Chosen. With six moved directories, five kinds of call all failed before and now pass. Only the caller waits, because its path can lead to a file system that hangs. |

The table recorded the new parent with the reply. If the directory moved again before the daemon's
lookup succeeded, that record was wrong, and a later lookup got no help. It is now marked unknown.

### Two equal renames

`vfs_rename` returns 0 if the source and the target have one inode. So the loser of a race for a job
succeeded too, if the winner's rename fell between its two lookups.

| Option | Outcome |
|---|---|
| Fail the lookup with `ESTALE`, once per call | Built in 36a32f2, and deleted. It needed the call number and an unused restart, and had to guess which LOOKUP was a revalidation. |
| The same for every caller | `mkdirat` and `linkat` do not retry that lookup. Rejected from the source. |
| Answer that the target is absent | The LOOKUP of the source looks the same, and would give a false `ENOENT`. Not built. |
| Answer with a placeholder inode | Chosen. It is right for the source and the target, and costs other calls at most their restart. |

`rename_race_test.cpp` has 16 kinds of mount and caller. Each part was removed alone:

| Removed | Kinds that fail |
|---|---|
| The placeholder | 16 |
| The wait for the directory's lock after the recall of a name that had no timeout | 6 |
| The fence for a restarted call | 2, with `ESTALE` |
| The invalidation of the real inode after an `unlink` of its placeholder | 4, with an old link count |

The first tests passed without the last two parts, because the daemon always won the race for the lock. The fence
is raised only after an `ESTALE`, because a hidden caller that holds the lock waits there for the names' timeout.

## Pages

Pages used to be fenced like names, which stops `read` but not a load from a mapping. But a READ that
waits for a lease has locked only pages without data. A job now skips the ranges of held requests, and
is replaced when another one is held. The replaced job keeps a thread until that READ is answered, so
the pool grows when all its threads are blocked.

A WRITE through the page cache is harder: its last page is locked only if it has no valid data, which
the daemon cannot see. The pages of such a file are now cached only under an exclusive lease.
So a WRITE whose last page may be cached is served during the recall, and any other waits.

## Replies in flight

`write` of a reply returns before the requesting thread applies it. The kernel discards an overtaken
GETATTR by its version, but not the reply to a SETATTR or a create, a LOOKUP of a new inode, or the
new timeout of a revalidated dentry. An invalidation therefore waits until each thread with an affected
reply has sent another request, sleeps, or has run.

A sleeping thread is no proof in two cases, and waiting longer would deadlock:

- A READDIRPLUS can sleep in `d_alloc_parallel` halfway through its entries. `INVAL_INODE` then fails
  with `ENOENT`, and is repeated after an expiry that waits for the directory's lock.
- A revalidation can sleep on a page before it sets the timeout. It gets none if the file is open and
  has changed.

A caller in another PID namespace cannot be observed, so its revalidations and mutations get no
timeouts. Its path walks then send a LOOKUP per expired name. Revalidating on the daemon's own thread
would restore the speed, and is untried. Such a caller could also cache a listing after its invalidation. The
kernel's check of the modification time hid that in all but one seed. The listing is now dropped again after the
directory's lock, and before each READDIR until then.

The same mount's changes were assumed to need no notification, because the kernel makes them. Both
exceptions took tens of thousands of seeds to appear, and then under 100 tries on a real kernel:

- `fuse_dir_changed` and `fuse_update_ctime` do not advance the attribute version, so a GETATTR reply
  that is applied late makes the old times valid again.
- An incomplete listing cache is not checked. An earlier reader completed it after a `mkdir`, and a later
  reader continued from it.

## Replies that the kernel ignores

The first design assumed that the kernel uses the attributes of the reply for which a call waited. It
does not if an `INVAL_INODE` or a write followed the start of the request. With a busy writer on
another mount, `open` succeeded after `chmod 600` for 14 to 17 of 267 files, and in 45 s there were 52
reads of zeros and 222 missed appends.

| Option | Outcome |
|---|---|
| Fail the overtaken read-ahead, and defer the page invalidation | Left 27 reads of zeros and 167 missed appends. |
| Call `statx` on the inode if the request may have been overtaken | No failures, but "may" was a duration. It also livelocked with page invalidations, and left 4,300 blocked threads after nine minutes. |
| Call `statx` whenever the size, mode or owner differs from what the kernel was told, and read the result back with `AT_STATX_DONT_SYNC` | Chosen. It needs no knowledge of what overtook what. |

The `statx` blocks on the page of the READ that waits for it, after it has stored the size. So a second
thread polls the kernel's copy. A recall waits for a refresh for up to 100 ms, or a busy writer could
outdate each one.

Storing another size also truncates the page cache, and that truncation sleeps on the page of a held
READ. If the file had grown before the READ was answered, the truncation zeroed current data, and a
mapping wrote the zeros back. The simulator found this in about one of 3,000 seeds. While such a READ is
held, only its own refresh may now change the size, once its data and lease are ready.

The thread of a refresh can also sleep on the page of a READ that arrives after it. That READ was answered
without another refresh, so after a truncation by another mount the kernel padded it with zeros. In an
emulated 6.1 guest, 4 of 18 runs of 80 truncations returned zeros once. A second refresh may now lower the
size meanwhile, and 0 of 54 runs did. The simulator reaches that state, but reported no violation for it
in 4,000 seeds, so `refresh_test.cpp` fixes the order of events.

Several hangs in that guest looked like deadlocks of the daemon. All its CPUs were looping on an `int3` in
`finish_task_switch`, under QEMU 7.2. Opening the first perf event patches that function, and the hangs
ended once one event stayed open.

## Calls that send no GETATTR

`splice`, `sendfile`, `copy_file_range` and page faults compare with `i_size` and stop there, even if
the attributes are invalid.

| Option | Outcome |
|---|---|
| Implement `COPY_FILE_RANGE` | `generic_copy_file_checks` shortens the length to `i_size` before FUSE sees the call. Rejected from the source. |
| Direct I/O | Expected to fix `splice`. On 7.3 it still goes through the page cache: 10 of 10 false ends of file. |
| Refresh every open file after its recall | Stale for two round trips, and an idle reader takes the lease from the writer again and again. Not built. |
| Raise the size to 2^62 with `NOTIFY_STORE`, so that the call sends a READ | Built and deleted. `lseek`, `FIONREAD` and `statx` could see that size. |
| Refresh the size before any READ or GETATTR is answered | Chosen. Only a call that starts past the old end is wrong. |
| Poll the committed size without a lease, and set it with an empty `NOTIFY_STORE` | Written and dropped. `fuse_write_update_attr` ignores a store of 0 bytes, and one byte would overwrite a cached page. |
| The same poll, followed by the daemon's own `statx` | Added. A follower continues after the commit, and the writer gets no recall. A call right after the other mount's `close` still finds the old end, because only a writer that waited for every reader could prevent that. |
| The same, with an interval that grows with the time since the recall | Added. At a fixed second, an idle open file was polled for ever: 6 million status reads per second for 600 mounts with 10,000 such files each, and now a 64th of that. Growth of the file does not reset the interval, or every idle appender of a shared log would keep polling. |

The watchdog drops the pages of a paused daemon. I had rejected that, because an invalidation blocks at
the first page whose request waits for the daemon. But that shields only the rest of one file, so the
watchdog forks another process for the next file after 5 ms without progress. It reads the open files and
the end of the lease from shared memory, which costs an open no system call. With 400 dirty mapped files,
one fork per timeout left a clean file readable for 3.8 s after another mount had replaced its data. So files
without a read-write handle now come first, and the number of processes doubles. No old load remained.

## Other findings

- `fchmod` trusts the cached owner even after an invalidation, so the adapter checks non-owners.
  `fchown` of a file first asks for its capabilities, and that request refreshes the owner.
- Without `open_by_handle_at`, `access` used an old mode in 3 of 3 runs beside a local writer. The daemon
  now opens the path first. That is not part of the refresh, for which holders of locks also wait.
- WRITE carries `O_APPEND` even for `RWF_NOAPPEND`. An append starts at `i_size`, so an offset below
  every size that the kernel can have is no append. Comparing with the last reported size would turn
  an append that races with `O_TRUNC` into an overwrite.
- The flags of `pwritev2` are in `/proc/TID/syscall`, which is read only for a write whose offset is
  ambiguous. The first version decided that once per request, and lost one record of 40 in 6 of 6 runs:
  the offset matched the size under a shared lease, and another mount appended during the upgrade.
- A cached write is split only after a first page that is partial and invalid. So a second part never
  looks like a first part, and a recall waits for at most one. Treating every request that ends at a page
  boundary as incomplete would let aligned `stdio` buffers starve the recall, and was not built.
- A mount by an unprivileged user through `fusermount3` passed a copy, `fsck`, a kill and a remount
  without a change.
- libfuse 3.14 reports `PARALLEL_DIROPS` as wanted, but does not send it. The adapter patches it,
  `HANDLE_KILLPRIV_V2` and `DIRECT_IO_ALLOW_MMAP` into the INIT reply.
