# Bug 880: a waiting `rename` keeps stale mapped pages after the expiry

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

A mapped file has one dirty page. Its mount is isolated, and renames a watched ancestor within its parent. After the expiry,
another mount overwrites and closes the file. A load from a clean page on the first mount then returns the old data, against
P4 and the end of leases (G10, G19). This is a regression of 0835e85b, except with `sync=always`.

## Cause

By the code: the `rename` now blocks the directory's access key until it is saved. `LeaseCheck::require_pins` makes the
write-back of the dirty page wait for that key. The page job that drops the file's pages at the end of the lease waits for
that write-back, so the other pages stay cached until the cut ends. Bug 881 has the same wait.

## Fix

That part of the fix of [bug 761](bug-761-discarded-rename-needs-recover.md) was undone, at the cost of reopening that bug.
The wait remains with `sync=always`: the script's option `--sync-always` is an expected failure.

## Tests

`tests/reproducers/faults/waiting_rename_keeps_stale_mapping.py` showed it in 3 of 3 runs. The control and the build before
0835e85b passed one run each. A draft gave the same results with and without edges.
