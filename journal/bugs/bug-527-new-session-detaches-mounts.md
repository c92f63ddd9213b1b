# Bug 527: a new session detaches a mount beneath a rotated directory

Status: fixed.

Found by an independent tester (a model).

## Symptom

During an expired session, another mount renamed `current` to `previous`, and `next` to `current`. The daemon then
unmounted a tmpfs beneath the old `current`.

## Cause

The fix of bug 398 looked up a path through the new `current`, and that of bug 399 protected only the last name of a path.

## Fix

The daemon moves each outdated dentry on the path to a temporary name, from the top. The first version moved only one.

## Tests

`tests/reproducers/mount/new_session_detaches_mounts_after_rotation.py` passes.
`test_two_rotations_on_one_path_during_an_expiry_keep_the_mounts` passes too. It also did with the first version, because the
update of the higher name normally ends first.

`RemoteChange.AnUpdateBeneathTwoRotationsInvalidatesNoDentry` updates the lowest directory first, in the kernel model. It
fails if the daemon moves no dentry, only one, or only that of the last name.

## Cost

One lookup per outdated dentry on the path, after a new session. Not measured.
