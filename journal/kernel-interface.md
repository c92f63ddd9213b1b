# Keeping the kernel's caches coherent

Speed is in [kernel-performance.md](kernel-performance.md). Kernel behavior below was read from the
sources of Linux 6.1 and 6.12 and from `fs/fuse/dir.c` of a later release, and tested on 7.3 only.
The machine was shared with other builds (load 50 to 100 on 32 CPUs), so counts are reliable and
times are not.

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

## Options

| Option | Outcome |
|---|---|
| Wait for the dentry's timeout | Correct, but stalls for up to a lease period. Kept as the last resort. |
| Zero timeouts in contended directories | Does nothing for the first conflict. Kept as a supplement. |
| `INC_EPOCH` | Takes no lock, but every dentry of the mount then goes through `d_invalidate`, which breaks `getcwd`, detaches submounts and drops unused inodes with their pages. Rejected from the source. |
| Fail the blocking request with `ESTALE` | The blocker is usually a LOOKUP. `mkdirat`, `mknodat`, `symlinkat` and `linkat` do not retry an error of that LOOKUP, and `getdents` retries nothing. Rejected from the source. |
| Fence the inode, release the lease, invalidate later | Chosen. |

## The fence

Invalidating attributes takes no lock. With `default_permissions` each path walk checks the
attributes of every directory, and with `AUTO_INVAL_DATA` each `read` checks those of its file. So
while all replies carry a zero attribute timeout for an inode, every use of it sends a GETATTR, and
postponing that GETATTR postpones the use.

A recall first invalidates attributes, then names and pages on pool threads. If those make no
progress for 2 ms while a request is blocked, the lease is released behind a fence. No release
therefore depends on a blocked request, and no cycle can span clients. A directory that was fenced
has all its names expired, and gets zero entry timeouts for 10 s.

For files this is complete, because nobody sends a GETATTR while holding a page lock. For
directories the holder of the lock sends one too (`may_create`, `may_delete`, `getdents`,
`setxattr`), and postponing it blocks the notification until the dentries time out. The request does
not say who sent it. The test was eight processes on two mounts that each make four random calls on
four names, in one new directory per round:

| How the caller is classified | Result |
|---|---|
| System call number from `/proc/TID/syscall`. Entry mutations get `ESTALE` once, which the VFS retries after unlocking | A 15 s stall within the first rounds of every run: `setxattr` also holds the lock |
| Attribute calls are restarted too | Stalls in rounds 4 and 5: a restarted call met a second fence, and cannot be restarted again |
| A fence expires all names of its directory | One stall in about 200 rounds. Probably a new call with the same registers as an earlier, restarted one. `open(O_CREAT)` also leaked `ESTALE` when another mount put a symlink at the name |
| Kernel stack from `/proc/TID/stack`: only a path walk waits | No stall, unexpected error or difference between the mounts in 220 rounds |

The stack is exact, but needs root and the names of three functions of `fs/namei.c`. The third row
remains as the fallback for other mounts.

## Replies in flight

`write` of a reply returns before the requesting thread applies it. The kernel discards an overtaken
GETATTR by its version, but not the reply to a SETATTR or a create, a LOOKUP of a new inode, or the
new timeout of a revalidated dentry. An invalidation therefore waits until the replies are written,
and until each thread with an affected reply from the last second has sent another request, sleeps,
or has run for 200 µs. It gives up after 500 ms. Every run of the test above found threads that had
not run yet (probe `fuse.reply_in_flight`).

## Replies that the kernel ignores

The design assumed that the kernel uses the attributes of the reply for which a call waited. It does
not if an `INVAL_INODE` followed the start of the request: it drops them, and the call continues with
the attributes that it had before. A fence makes exactly that happen. The promise check found two
symptoms, and a third followed from the cause:

| Symptom, with a busy writer on another mount | Before | After |
|---|---|---|
| `open` succeeds after `chmod 600`, and reads the later secret | 14 to 17 of 267 files | 0 of 360 |
| A read that races with a truncation returns zeros | 52 in 45 s | 0 |
| A read misses an append that had completed | 222 in 45 s | 0 |

- No `INVAL_INODE` is sent if no reply has left anything valid. Replies that may be ignored carry a
  zero timeout.
- After a recall of its access key, an inode counts as uncertain until a reply has surely been
  applied. Meanwhile the adapter checks permissions itself, OPEN included. The names of an uncertain
  directory are expired and not cached, so that each walk sends a LOOKUP.
- No notification can set a size. When a read has waited across a recall, the daemon calls `statx` on
  the reader's descriptor through `/proc/TID/fd`. That GETATTR begins after the invalidation, so the
  kernel applies it, and the read continues afterwards.

Tried first for the size: failing the overtaken read-ahead, which the kernel repeats, and deferring
the page invalidation behind the repetition. That left 27 reads of zeros and 167 missed appends.

The refresh costs a second lease acquisition when the writer recalls at once. In the append test the
writer completed 25 to 60% fewer appends.

## Calls that send no GETATTR

`splice`, `sendfile`, `copy_file_range` and page faults compare with `i_size` and stop there, even if
the attributes are invalid. After another mount extended an open file, all four ended at the old size.

| Option | Outcome |
|---|---|
| Implement `COPY_FILE_RANGE` | `generic_copy_file_checks` shortens the length to `i_size` before FUSE sees the call. Rejected from the source. |
| Direct I/O for readers | Fixes `splice` only, and gives up the page cache. |
| Refresh every open file after its recall | Stale for two round trips, and an idle reader takes the lease from the writer again and again. Not built. |
| Raise the size with `NOTIFY_STORE` | Chosen. The call then sends a READ, and the refresh above sets the real size before the reply. |

The provisional size has three hazards:

- A read takes a page and compares with `i_size` afterwards. If the last page is dropped and the size
  raised in between, it returns that page's zeros. So the size is raised only after the file has been
  idle for 20 ms without pages. Above a round trip of 25 ms the writer has no lease before that.
- An append starts at `i_size`, and a write overtakes the refresh. So a file with a writable descriptor
  keeps its size, and only its next READ refreshes it.
- The store locks the last page under the runtime's mutex. Its offset is random, so that no READ can
  hold that lock.

The refresh now also reaches an inode through `open_by_handle_at`, which needs root but no descriptor.
That covers mappings of closed files, other PID namespaces, and `access` and `chdir`: a GETATTR that may
be ignored waits for a refresh if the mode or owner has changed.

The test for `access` found a livelock that two readers could already cause. A READ waited for a
refresh, a page invalidation for the READ, and each further recall sent another invalidation, which
overtook the refresh. Each attempt left a thread blocked on the page, 4,300 after nine minutes. Delaying
the retry was not enough. A recall now joins an invalidation in progress if no page was filled since.

A `sendfile` loop passes no fence, so beside a busy writer its page invalidations overlapped for ever
and an `access` call never got through. A GETATTR without a file handle now waits only for one
invalidation of the pages that are cached when it arrives. In one run a single READ also stayed
unanswered for a minute while others of the same file completed; the cause was not found. Optional
refreshes now stop while four earlier ones wait for such a page.

## Other findings

- A rename moves the dentry with its timeout, and so out of the reach of a pending invalidation. The
  target is fenced in that case.
- A LOOKUP that finds a moved directory makes the kernel move its old dentry, for which it only
  *tries* two locks, and then fails with `ESTALE`. This was missed in the design and found by the
  promise check. The old dentry is now dropped before the reply. That was not enough for a dentry that
  is in use for a moment longer, if a rename holds the rename lock and waits for the LOOKUP's
  directory: the kernel's retry overtakes the rename and fails too. The reply now waits up to 500 ms
  for the FORGET. The test fails 4 of 4 times without that.
- If that dentry is in use, the reply waits for the blocked renames. It still failed once with `ESTALE`
  in a loaded test run, probably because the rename's caller had not run yet and kept its lock. The reply
  now waits 200 ms longer. The failure did not recur in 48 runs with or without that change.
- Dropping the dentry of an open file marks it `(deleted)` in `/proc/PID/exe`. It is expired, and
  dropped after the last close.
- `fchmod` trusts the cached owner even after an invalidation, so the adapter checks non-owners.
- A pool thread that waits for `i_rwsem` cannot be killed, and would keep `/dev/fuse` open after
  `SIGKILL`, so that the lock holder is never aborted. Pool threads have their own descriptor table.
  In 8 kills during a blocked notification the daemon always exited.
- The kernel sends `INTERRUPT` for any signal, `SIGCHLD` included. Only a pending termination signal
  cancels a request, except for a wait for a file lock.
- A mount by an unprivileged user through `fusermount3` passed a copy, `fsck`, a kill and a remount
  without a change.
- Kernel timeouts count jiffies, which stop during suspend. A timer on `CLOCK_BOOTTIME` invalidates
  everything when the lease lapses. That also unmaps mapped pages. Suspend itself is untested.
- libfuse 3.14 reports `PARALLEL_DIROPS` as wanted, but does not send it. The adapter patches it and
  `HANDLE_KILLPRIV_V2` into the INIT reply.

## Limits

- A load from a mapping passes no fence. It can see an old page while a blocked READ or WRITE of the
  same file delays the invalidation, and for as long as the daemon is paused.
- Without root, the refresh needs the reader in the daemon's PID namespace and the file in its
  descriptor table. `access` and `chdir` may then answer by an old mode.
- `fchmod` by a new owner fails in `setattr_prepare`, before any request, and no notification sets an
  owner.
- A lookup of a moved directory whose old dentry stays in use, such as a working directory, can still
  fail with `ESTALE` if a rename into its new parent waits for that lookup (12 of 1,700 opens in a
  stress test). Holding the retry at a GETATTR of the parent until the daemon has moved the dentry
  might fix it, and is untried.
- `open(O_CREAT)` fails with `ESTALE` if another mount creates a symlink at the name between the
  LOOKUP and the CREATE, twice in one call.
- After an append that raced with another mount's, the descriptor's offset is wrong, because
  `generic_write_checks` takes it from `i_size`. The data is at the right offset, except with
  `RWF_APPEND`, which `fuse_write_flags` does not pass on.
- `..` in a working directory that another mount moved leads to the old parent until the new path is
  looked up. `follow_dotdot` uses `d_parent` without revalidation.
- The daemon cannot see `mmap`. A save writes back, and thereby drops, the pages of every file that
  is open for reading and writing and has been read.
