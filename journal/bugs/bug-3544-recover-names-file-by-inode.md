# Bug 3544: `recover` names a file only as `<inode N>`

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The report of discarded mapped stores never had a path, although the manual promises the affected paths.

## Cause

Those stores are reported after the session has ended, when the client's cache is gone.

## Fix

`status` and `recover` replace such a prefix with the path by which the kernel last found the inode. That may be a path from before another mount's rename.
The kernel forgets a recalled file at its last `close`, so `PageCoherence::report_lost_pages` keeps that path until `recover`.

## Tests

`tests/reproducers/mount/recover_names_mapped_file_by_inode.py`, also with `--subdirectory` and `--closed`.

## Cost

None.
