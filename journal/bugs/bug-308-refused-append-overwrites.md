# Bug 308: a refused append overwrites a saved record

Status: fixed.

Found by an independent tester (a model).

## Symptom

A cached append beside a store replaced another mount's record.

## Cause

`notify_change` repeats the GETXATTR, and the second reply cancelled the refusal of bug 66.

## Fix

The refusal lasts until the REMOVEXATTR. The kernel model repeats the request too.

## Tests

`tests/reproducers/programs/refused_append_overwrites_saved_record.py` passed in 2 of 2 runs.

## Cost

That of [bug 66](bug-066-cached-append-at-old-offset.md).
