# Bug 42: `access` and `chdir` use an old mode, and a hidden user 0 counts as privileged

Status: fixed.

Found by a reviewer (a model) who read the code and the journal.

## Symptom

With a daemon in its own PID namespace and without `CAP_DAC_READ_SEARCH`, `access` beside a local
writer answered by the old mode. User 0 without capabilities changed the mode of a file that another
mount had given away.

## Cause

If no refresh reached the inode, GETATTR succeeded although the kernel could ignore its reply. The
daemon's own checks assumed all capabilities for a user 0 that `/proc` hides.

## Fix

The daemon also opens the inode by its path for a caller that it cannot inspect, and waits up to 1 s
for that. If the permissions are still unconfirmed, and the old ones may grant what the caller has
lost, the GETATTR fails with `ESTALE`.

A recheck that unknown groups or capabilities would decide fails with `ESTALE` too. The kernel then
repeats a call that has a path with its own check.

Where the kernel decides nothing, a hidden user 0 counts as unprivileged: `listxattr` omits the `trusted.`
names, and a truncation or `fallocate` clears the set-id bits. No request carries the capabilities.
`FUSE_HANDLE_KILLPRIV_V2` would report `CAP_FSETID`, but removes the request that announces a cached write.

## Failed attempts

The check of ancestors ([bug 33](bug-033-open-passes-closed-ancestor.md)) first restarted a hidden
user 0 after each recall. 9 of about 14,000 seeds of `simulate_mounts` then gave `ESTALE` to the
program. A later path walk of that user through the recalled directory now counts as its check.

## Tests

In `tests/cluster/test_callers.py`, the hidden case of
`test_access_follows_a_chmod_if_the_daemon_cannot_open_by_handle` and
`test_a_hidden_user_0_without_capabilities_overrides_no_new_owner` fail on 0.2.0 and pass now. The tests
of its `listxattr` and its set-id bits failed with the first version of the fix.

## Cost

A hidden user 0 gets `ESTALE` from `fchmod`, `fchown` or `futimens` after another mount has given
its file away, until the next `stat`. So does a call by path that meets two such changes.
A real root outside the daemon's PID namespace loses the set-id bits too, as POSIX allows, and its `cp -a` does
not copy `trusted.` attributes. It can still read them by name.
