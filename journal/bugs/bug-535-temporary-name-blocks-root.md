# Bug 535: a temporary name blocks the root of a mount without root

Status: unreachable.

Found by an independent tester (a model).

## Symptom

A hidden caller's rename blocked the mount's root directory for as long as another mount resized the file. After a
kill of the daemon, the callers survived `SIGKILL` until the FUSE connection was aborted. The fix of bug 264 caused
it.

## Cause

A lookup holds the root's lock, and waits for a refresh whose temporary name needs that lock.

## Fix

The temporary names of files are now in a private directory, which no caller locks. Its dentry never times out, so only its
first lookup, and the first after an eviction, needs the root's lock. If that blocks for 1 s, each waiting lookup is answered
with attributes that the kernel ignores, and a `link` or creating `open` restarts. Before, only the thread that had started
the refresh was released, and each further resize took that back.

The daemon cannot keep a descriptor of that directory, which would make `umount` fail.

## Tests

`tests/reproducers/mount/temporary_name_blocks_root.py`: neither the renames nor the links ended within 60 s before. The
script passed seven times with the fix, but failed in two full runs of the tests. In the first, the 80 renames did not end
within 60 s, although the links did. The cause of that is unknown, so the script is a `race`.

Its `link` also failed with `ENOENT`, which was [bug 666](bug-666-shrink-resets-link-count.md). After that fix it passed 16 of
16 runs, five of them on one CPU beside four busy processes. None of 18 earlier traces had more than three
pauses of 1 s.

## Cost

One dentry and one inode in the kernel.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them.
