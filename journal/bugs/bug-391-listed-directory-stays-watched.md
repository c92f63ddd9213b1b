# Bug 391: one listing makes each later rename of a directory wait

Status: partly fixed. The rest is open.

Found by an independent tester (a model).

## Symptom

After one `ls` on another mount, each rename of the directory took 15 round trips, and each `chown` 9.

## Cause

The fix of bug 70 watches every directory that a kernel knows, because no request reports a working directory.

## Fix

An update first prunes the directory's subtree. The kernel forgets it if nothing uses it, and that ends the watch.

## What remains

The watch stays before Linux 6.18, and if the kernel caches an absent name or over 4,096 objects beneath the
directory. Dropping the dentry instead would detach mounts.

## Tests

`tests/reproducers/programs/one_listing_makes_renames_synchronous.py` passes. With `--absent-name` it is an expected failure:
16 round trips per rename.

## Cost

The watcher loses its cached pages in that subtree.
