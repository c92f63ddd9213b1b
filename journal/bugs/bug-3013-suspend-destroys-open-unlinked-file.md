# Bug 3013: suspend destroys open unlinked file

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`suspend`, which the package runs at each sleep, destroys open files without a name. A rebuilt program that still runs gets
`SIGBUS`.

## Tests

`tests/reproducers/mount/suspend_destroys_open_unlinked_file.py`
