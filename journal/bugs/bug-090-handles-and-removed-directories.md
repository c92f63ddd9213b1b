# Bug 90: `open_by_handle_at` fails after a rename, and `getdents` of a removed directory succeeds

Status: fixed.

Found by an independent tester (a model).

## Symptom

`getdents` of a directory that another mount had removed returned `.` and `..`. `open_by_handle_at`
gave `ESTALE` after another mount had renamed the file.

## Cause

The daemon listed a removed directory as an empty one. It does not negotiate `FUSE_EXPORT_SUPPORT`,
so a handle works only while the kernel has its inode, and a recall makes the kernel forget an idle
file.

## Fix

The listing fails with `ENOENT`. The daemon negotiates that flag, and answers the lookups of `.` and `..`.

## Tests

`tests/cluster/test_removed_directories.py` fails on 0.2.0 and passes now. `tests/cluster/test_file_handles.py`
failed before the second change and passes now.

## Cost

None.
