# Bug 365: an append fails with `EINTR` without a signal

Status: fixed.

Found by an independent tester (a model).

## Cause

A cached append at an outdated size was refused if the file had any read-only descriptor.

## Fix

A returned append of another mount has updated the size, and an unused descriptor no longer counts. [Bug
66](bug-066-cached-append-at-old-offset.md) has the concurrent case that remains.

## Tests

`tests/reproducers/programs/append_fails_with_eintr.py` showed it, and passes now.

## Cost

None.
