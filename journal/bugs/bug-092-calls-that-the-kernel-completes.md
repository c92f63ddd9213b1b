# Bug 92: the remaining differences that the kernel causes

Status: a limit.

The developers (models) recorded it as a limit. The rows of the tables "Across mounts" and "Calls that the kernel
completes alone" in `docs/posix.md` that have no number of their own, and the durations that can decide a result in
`docs/kernel-caches.md`.

The rows on pages, sizes, owners and moved directories have their own files. For the others, the source of Linux 6.1 shows
why the daemon can neither fix nor refuse them. The expected failures are in `tests/cluster/test_machine_local_state.py` (M)
and `tests/cluster/test_kernel_limits.py` (K).

| Row | Reason | Test |
|---|---|---|
| Locks on a directory | `fuse_dir_operations` has no `flock` or `lock`, so no request is sent. | M |
| `inotify`, `fanotify` | Adding a watch sends no request, and no notification raises a create or modify event. | M |
| `F_SETLEASE` | FUSE has no `setlease`, so `generic_setlease` grants it. | M |
| Futex | `get_futex_key` uses the kernel's own inode, and a wait sends no request. | K |
| FIFOs and sockets | `init_special_inode` and `unix_find_bsd` bypass FUSE. Refusing MKNOD would break jobservers and daemons on one machine. | K |
| `AT_STATX_DONT_SYNC` | `fuse_update_get_attr` sends no request, and no notification stores attributes. | K |
| 32-bit inode numbers | It is already an error, the one that POSIX specifies. Truncated numbers would collide. | K |
| A signal for a hidden caller | INTERRUPT names no signal, and `fuse_dev_do_write` rejects `ERESTARTSYS`. `EINTR` for each signal would fail programs that use timers. | K |
| `link` after a hidden removal | `fuse_entry_unlinked` decrements a count that a later reply has set. The daemon could only wait for the lock of the inode or its directory, whose next holder may wait for the delayed request. It is a spurious error. | `LinkCountRace.LinkSucceedsAfterALookupDuringAHiddenRemoval` |
| A torn `stat` | `fuse_change_attributes_common` marks the attributes valid before it stores them. A first reply without a timeout does not help, because a second one can overtake it. | None: a race of a few instructions |
| A suspend while a call waits | It is already an error. `request_wait_answer` cannot be frozen. | None: it needs a suspend |
| The first calls after a resume | The timeouts count jiffies, and the daemon is thawed together with the callers. A sleep hook of systemd could drop the caches first, which was not built. | None; the kernel model excludes it |
| The four rows with a second `ESTALE` | They are errors already; see bug 72. | That of bug 72 |

## Limit

Linux 6.12 is the same for directory locks (`fuse_dir_operations`), `F_SETLEASE` (`kernel_setlease`), FIFOs (`init_special_inode`)
and `AT_STATX_DONT_SYNC` (`fuse_update_get_attr`). Its `fs/fuse` calls no fsnotify function.
