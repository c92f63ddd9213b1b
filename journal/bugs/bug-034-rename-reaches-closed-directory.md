# Bug 34: a rename's outdated source exposes a file beneath a 0700 directory

Status: fixed.

Found by an independent tester (a model).

## Symptom

Root exchanged the source of a user's `rename` into a private directory. The user then read that
file through the target name.

## Cause and fix

See [bug 5](bug-005-rename-moves-outdated-dentry.md), also for the cost.

## Tests

`tests/reproducers/rejections/rename_target_reaches_closed_directory.py` reads no secret in 229
claimed files.
