# Bug 3079: subdir mount ignores connect timeout

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A `subdir=` mount ignored `connect_timeout` while a cut office held that directory.

## Cause

The timeout covered only the opening of the session.

## Fix

The lookup of the directory gets the remainder of the timeout. The error names the directory.

## Tests

`tests/reproducers/mount/subdir_mount_ignores_connect_timeout.py`

## Cost

None.
