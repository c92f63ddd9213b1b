# Bug 3403: `getcwd` returns a temporary name on a restricted mount

Status: fixed, except for a limit.

Found by an independent tester (a model), as a lead. A developer (a model) reproduced it.

## Symptom

After another mount had moved the working directory into one that the credential may not list, `getcwd` returned a path with `.epochfs-refresh-`.
Beneath one that it may not search, `getcwd` returned the old path.

## Cause

The daemon cannot learn the new name. It moves the dentry under a temporary one, so that `..` is right (bug 3325).

## Fix

The update unhashes that dentry, or the one with the old name, and those of its subdirectories, unless mounts are beneath it. `getcwd` then gives `ENOENT` until the real path is looked up, and `..` still works.

## What remains

`getcwd` tests only the last dentry. So it shows the temporary name in a subdirectory that is looked up afterwards, and if mounts are beneath the directory.
The right path needs the name, which the servers withhold from a credential that may not list its directory.

## Cost

One scan of the mount tables for each such update.

## Tests

`tests/reproducers/history/getcwd_returns_temporary_name.py`. With `--subdirectory` it is an expected failure.
