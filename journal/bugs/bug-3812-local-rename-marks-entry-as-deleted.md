# Bug 3812: after a `chmod`, a local `rename` makes `/proc` show its object as deleted

Status: fixed. No release is known to have it.

Found by an independent tester (a model), in the fix of [bug 3806](bug-3806-local-rename-breaks-getcwd.md).

## Symptom

A file was renamed beneath an ancestor that had just lost a search bit, while others called `stat` on its names. The links of its descriptors then said `(deleted)` for good.
After a `chmod 700` of a directory itself, its rename made `getcwd` give `ENOENT` in 14 of 1,886 rounds.

## Cause

That of bug 3806. Its fix remembered no former name of a file, nor of a directory whose name the kernel had expired at a `chmod`.

## Fix

It also remembers those of a file beneath a possibly closed ancestor, and of a directory with a recorded change. A file is returned only while its attributes are leased and the kernel has its size.
A lookup that finds a new dentry under the name ends that record.

## Tests

`tests/reproducers/programs/local_rename_after_chmod_marks_entry_as_deleted.py`, also with `--directory`

## Cost

That of bug 3806, for those names too.
