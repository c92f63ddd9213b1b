# Bug 42: `access` and `chdir` use an old mode, and a hidden user 0 counts as privileged

Status: partly fixed.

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

## Failed attempts

The check of ancestors ([bug 33](bug-033-open-passes-closed-ancestor.md)) first restarted a hidden
user 0 after each recall. 9 of about 14,000 seeds of `simulate_mounts` then gave `ESTALE` to the
program. A later path walk of that user through the recalled directory now counts as its check.

## Tests

In `tests/cluster/test_callers.py`, the hidden case of
`test_access_follows_a_chmod_if_the_daemon_cannot_open_by_handle` and
`test_a_hidden_user_0_without_capabilities_overrides_no_new_owner` fail on 0.2.0 and pass now.

## Cost

A hidden user 0 gets `ESTALE` from `fchmod`, `fchown` or `futimens` after another mount has given
its file away, until the next `stat`. So does a call by path that meets two such changes.

## Remainder

A hidden user 0 without capabilities still counts as privileged where the kernel decides nothing:
`listxattr` shows it the names of `trusted.` attributes, and its truncation or cached `write` keeps
set-id bits. An error would refuse those calls to a real root.
`test_a_hidden_user_0_without_capabilities_lists_no_trusted_attribute` is an expected failure.
