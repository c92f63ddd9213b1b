# Bug 587: an idle daemon uses a whole CPU

Status: fixed.

Found by an independent tester (a model).

## Symptom

With 4,000 open files, it did for over two minutes.

## Cause

The third fix of bug 367 listed all descriptors of the opener for each file.

## Fix

The sweep is deleted.

## Tests

`tests/reproducers/mount/idle_sweep_takes_quadratic_time.py` showed the bug for the tester, and
passed in one run with the fix.

## Cost

[Bug 367](bug-367-cut-office-blocks-read-file.md) is open again.
