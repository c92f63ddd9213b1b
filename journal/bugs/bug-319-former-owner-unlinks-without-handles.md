# Bug 319: without file handles, a former owner unlinks from a sticky directory

Status: fixed.

Found by an independent tester (a model).

## Symptom

Bug 260 remained for a daemon without `CAP_DAC_READ_SEARCH`.

## Cause

The false confirmation of [bug 322](bug-322-old-mode-without-handles.md).

## Fix

The same.

## Tests

`tests/reproducers/permissions/former_owner_unlinks_without_file_handles.py` passes.

## Cost

As for bug 322.
