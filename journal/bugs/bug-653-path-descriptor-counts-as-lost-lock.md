# Bug 653: an `O_PATH` descriptor counts as a lost lock

Status: fixed.

Found by an independent tester (a model).

## Symptom

Its process got `EIO` for each change.

## Cause

A regression of the fix of bug 575. The probe's `ioctl` fails on such a descriptor, which then counted as
unidentified.

## Fix

`list_descriptors` omits them.

## Tests

`tests/reproducers/programs/path_descriptor_counts_as_lost_lock.py` failed before the fix, and passed in one run
with it.

## Cost

None.
