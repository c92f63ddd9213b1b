# Bug 3806: after a `chmod` of an ancestor, a local `rename` makes `getcwd` give `ENOENT`

Status: fixed. No release had it.

Found by an independent tester (a model), in the fix of bug 3623.

## Symptom

A process renamed its working directory while others called `stat` on the old name. `getcwd` then failed after 3 to 13 of 1,400 renames.

## Cause

Names beneath a possibly closed ancestor have no timeout. A revalidation holds no lock, so it can arrive after the kernel has moved its dentry. The answer for the old name then unhashed that dentry.

## Fix

For 10 to 20 s, the mount remembers the former name of such a directory. A LOOKUP of it whose stack shows a revalidation gets that directory, because its walk has found the dentry before the rename returned.
That reply has no timeout, and does not count as a check of the caller.

The race remains if the old name has another dentry; see [bug 3811](bug-3811-local-exchange-breaks-getcwd.md).

## Tests

`tests/reproducers/programs/local_rename_after_chmod_breaks_getcwd.py`, also with `--move`

## Cost

A lookup of such a name reads `/proc` while the name is absent.
