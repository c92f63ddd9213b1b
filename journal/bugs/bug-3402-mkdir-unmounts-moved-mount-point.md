# Bug 3402: `mkdir -p` unmounts a mount point that another mount has moved earlier

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Without a race, `mkdir -p` or a repeated `lstat` detached a tmpfs whose mount point had moved to another parent.

## Cause

The daemon's lookup of the new path ended with `EXDEV`, so the parent of the dentry stayed unknown. A revalidation then got a placeholder, which invalidates the dentry.

## Fix

At a mount point, the lookup continues in a clone of the mount from `open_tree`, which has no mounts beneath it. So it also reaches covered directories.
No revalidation of the right directory gets a placeholder; see [bug 595](bug-595-calls-during-exchange-detach-mounts.md). That placeholder also unhashed a working directory, which may explain a tester's single `ENOENT` from `getcwd`.

## Cost

One clone of the mount for each such lookup.

## Tests

`tests/reproducers/programs/mkdir_unmounts_moved_mount_point.py`
