# Bug 666: another mount's truncation resets the kernel's link count

Status: fixed.

Found by a developer (a model) who ran the script of [bug 535](bug-535-temporary-name-blocks-root.md) under load.

## Symptom

`link` of an existing file failed with `ENOENT` in 3 of 18 runs, while another mount kept truncating that file.

## Cause

The reply by which the daemon applies a smaller size without a lease had a link count of 1. The waiting `unlink` of another
name lowered that to 0, which `vfs_link` refuses.

## Fix

That reply repeats the last reported link count.

## Tests

`test_a_truncation_keeps_the_link_count_of_the_other_kernel` in `tests/cluster/test_watches.py` failed before. The script
passed 16 of 16 runs after.

## Cost

Four bytes for each inode that the kernel knows.
