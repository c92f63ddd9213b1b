# The daemon needs root, and serves only visible callers

## Problem

Coherence and the permission checks read the caller's thread from `/proc`. Without root there are no kernel stacks and no file handles. A caller outside the
daemon's PID namespace has the thread id 0. Release 0.3.0 approximated both with timers and restarts. That left 21 bugs, some of which lost data or
passed a closed directory, and most fixes in that area caused another bug.

## Options

| Option | Result |
|---|---|
| Keep the approximations | Rejected. A request with the thread id 0 does not name the caller's groups, so bugs 710 and 887 have no right answer. |
| An uncached mode for those callers | Rejected without a prototype. It still lacks the groups, and cannot map shared files. |
| Refuse both | Chosen. NFS needs root too, and a daemon on the host sees the callers in every container. |

## Decisions

- The initial PID namespace is not required. Each reproducer runs in its own, and so does a system container.
- A mount with shared propagation in a child PID namespace is not refused. `mountinfo` does not show whether a peer is outside that namespace, and
  systemd makes every mount shared. Its outside callers are refused one by one.
- The refusal is in `FuseChannel`, before any handler. The sync relay is exempt, because a loop device's kernel thread sends its requests.
- A LOOKUP fails with `ENOMEM`. After `EACCES`, `fuse_dentry_revalidate` invalidates the dentry, which detaches the mounts beneath it.
- Refusing the WRITE is too late for a cached write, which has changed the pages by then. The kernel ignores an error of the GETXATTR before it. So that
  reply claims file capabilities, and the write fails with their REMOVEXATTR.
- Unlocks are served, like `close`.

## Failed attempt

The first check read `/proc/1/syscall`, to detect a security module that forbids tracing. It refused every mount on a machine where only process 1 is
protected. The check now reads Yama's setting. A policy that hides single callers is therefore not detected; they get `SystemCallKind::kUnknown`.

## Deleted

Temporary names of files and the lookups by path for a refresh; the restarts and stall timers at fences; the fences and unapplied sizes of hidden callers;
the early confirmation of replies; CPU time as proof of an applied reply; the owners of handles; and the owner of a mount. The kernel model lost five exclusions.

Kept: unknown groups, for overlayfs; unknown data changes, for io_uring; and the impossible refresh, for an evicted inode or a detached mount.
