# Bug 746: a directory that leaves a `subdir=` mount keeps its old parent

Status: fixed.

Found by an independent tester (a model).

## Symptom

After another mount moved a working directory out of the subdirectory, `..` and `getcwd` kept the old parent. So
`rm -rf ../output` deleted saved files of the tree that it had left.

## Cause

`Coherence::update_path` succeeded without a move if the new path was not beneath the root of the mount.

## Fix

The fix of [bug 886](bug-886-returned-directory-stays-unreachable.md) has replaced this one, which is that of release 0.3.0.

The daemon moves the dentry into a private directory, whose requests fail with `ENOENT` for every other process. So `..`
gives `ENOENT`, as in a bind mount. The directory stays usable, and gets its path back when it returns.

`getcwd` gives a path through `.epochfs-unreachable`, which leads nowhere, where a bind mount gives `ENOENT`. The
[missed updates](../../docs/kernel-caches.md#watched-objects) of bug 70 apply, such as a new path that the credential may not search.

## Rejected options and failed attempts

- A lookup of the old path only unhashes the dentry. `follow_dotdot` still follows its parent.
- The first version kept the old name in `InodeTable`. With a mount beneath the directory and concurrent lookups of its
  names, `..` was wrong after 1 of 200 moves in most runs. By the code, `keep_mounts` took a new lookup for a revalidation.

## Tests

`tests/reproducers/mount/subdir_mount_keeps_old_parent.py` and `test_directory_outside_the_mount_has_no_parent` in
`tests/cluster/test_mount_kinds.py` failed before and pass.

## Cost

Such a rename waits for one lookup by the daemon. A path walk that starts in the moved directory repeats that lookup
whenever the kernel requests the directory's attributes.
