# Bug 901: `openat2` keeps giving `EAGAIN` in a directory that has left a `subdir=` mount

Status: fixed.

Found by an independent tester (a model).

## Symptom

After another mount had moved an open directory out of the subdirectory, `openat2` of `child/../file` with `RESOLVE_BENEATH` failed in
500 of 500 attempts. Its error, `EAGAIN`, tells the caller to retry, but no rename ran. That breaks X1. An earlier build opens the file,
and a bind mount gives `ENOENT`.

Each path walk there is also slow: in one run on a busy machine, 2,000 calls of `stat` took 5.9 s, against 0.05 s in the earlier build.

## Cause

By the code: since the fix of [bug 886](bug-886-returned-directory-stays-unreachable.md), each path walk updates the directory, and
`make_unreachable` moves its dentry to a new temporary name although it is already unreachable. `getcwd` shows another name after each
`stat`. That move changes the kernel's `rename_lock` during the caller's own walk.

## Attempts

The script still failed with the timeout restored, and with the whole fix of bug 886 undone, so neither change was kept. The regression
therefore probably comes from the fix of bug 746, which stays because that bug could delete the wrong files. Skipping the move of a
directory that is already unreachable was not tried.

## Tests

`tests/reproducers/mount/unreachable_directory_fails_scoped_open.py` failed in 5 of 5 runs, and passed in 3 of 3 on the earlier build.
Its control passed in 2 of 2.

## Fix

The directory now fails with `ESTALE` without any lease or lookup; see [bug 886](bug-886-returned-directory-stays-unreachable.md).
The script accepts that error.
