# Bug 338: `import` publishes data that was written after its file moved into a closed directory

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Another user read the secret in the copy. 0.2.0 has the bug too.

## Cause

`copy_data` rechecked the file's permissions and its former ancestors, but not its name.

## Fix

The name must still lead to the file when it is opened, after each chunk, and before each further hard link is
created. The check also runs without a new change time, for recently changed files and after the first MiB, because a
store to a mapping may keep that time.

## Tests

`tests/reproducers/permissions/import_copies_data_written_after_move.py` was an expected failure, and passes. No test
covers the hard link or the mapping.

## Cost

A file that is moved or deleted during its copy is skipped and reported. Each check opens all ancestors.
