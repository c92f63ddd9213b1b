# Bug 72: a call gives `ESTALE` after its one restart

Status: fixed, except for a limit.

Found by a reviewer (a model) who read the code and the journal.

## Symptom

The kernel restarts a call once, so a second reason for a restart reaches the program as `ESTALE`.
The reasons are a placeholder, a moved directory, a symlink that appears under an `open` with
`O_CREAT`, an outdated dentry of a `rename` or `rmdir`, a closed ancestor, a removed ACL or new
owner during a permission check, and a recheck of a caller with unknown credentials. `mkdir` and
similar calls have no restart after their last lookup. No data is lost, and the program can repeat
the call.

## Cause

`retry_estale` and `do_filp_open` retry once, and a request does not say which call it serves.

## Attempts

Bugs [5](bug-005-rename-moves-outdated-dentry.md), [68](bug-068-mkdir-of-moved-directory.md) and
[82](bug-082-open-beside-acl-change.md) removed some reasons for callers that the daemon can
inspect.

Several closed ancestors no longer add up for such callers. A restart trusts no dentry, so its lookups show which
directories it passes. A second closing is ignored if neither they nor the call's path name that directory, and gives
`EACCES` if both do. A hidden caller no longer restarts for a `chmod` that takes its access from nobody.

A truncation or `utimensat` on the same mount no longer counts as a change of permissions. It restarted the waiting `open` of
a hidden root, twice in seed 6007100454. Nor does a hidden root restart for a `chmod` of its own
directory that it could already search only by a capability.

In seed 939, a second recall of a directory restarted a hidden root for the same closing again, because each recall forgot
all checks. Such a caller is now compared only with the states that were recalled since its last check. That seed failed before,
and passes.

Two different reasons, and the calls of hidden callers, still give the error. Delaying recalls during a restart was
rejected: the restart waits for leases itself, so two mounts could deadlock. A placeholder for each hidden lookup of a
moved directory was rejected too, because an `O_PATH` descriptor would keep it.

A hidden root's `open` with `O_TRUNC` can get `ESTALE` from both of its SETATTR requests beside two remote `chmod` calls.
The kernel model showed that once, under a schedule that no committed seed is known to have. Applying `check_changed_access`
to the truncation did not help, probably because another request had already recorded the new mode.

## Tests

Two tests of `tests/cluster/test_repeated_closings.py` failed before, and all pass now.
`test_a_hidden_mkdir_of_a_moved_directory_gets_no_estale` in `tests/cluster/test_callers.py` is an
expected failure.

## Cost

None is known: the changes only remove restarts.

## Limit

In Linux 6.12, `retry_estale` (`include/linux/namei.h`) and `do_filp_open` (`fs/namei.c`) repeat a call once. `fuse_dev_do_write`
(`fs/fuse/dev.c`) rejects the error codes that restart a system call. Blocking all recalls during a restart would let two mounts
deadlock.

## Test of what remains

`tests/reproducers/history/creating_open_beside_symlinks_gives_estale.py` replaces the test of a hidden caller. It is a `race`, and gave `ESTALE` in 2 of 6
runs. With one competing mount instead of three, it never did.
