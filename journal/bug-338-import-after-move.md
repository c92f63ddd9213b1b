# Bug 338: `import` publishes data that was written after its file moved into a closed directory

Status: open.

An independent tester (a model) found it while testing the fix of bug 290. Another user reads the secret in the copy.
0.2.0 has the bug too.

The cause, read from the code: `copy_data` rechecks the file's permissions and its former ancestors, but not its name.

No fix has been attempted yet. `tests/reproducers/permissions/import_copies_data_written_after_move.py` is an expected
failure.
