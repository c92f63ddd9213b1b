# Bug 655: a refused write erases another mount's saved write

Status: fixed.

Found by two independent testers (models).

## Symptom

On a full file system, data that another mount had saved with `fsync` was replaced by older data, without an error.

## Cause

A regression of the fix of bug 594. It marked a valid, dirty last page as absent, so a recall skipped that page,
and its later write-back overwrote the newer data.

## Fix

That fix is undone.

## Tests

`tests/reproducers/programs/refused_write_erases_saved_remote_write.py` failed before the fix, and passed in one
run with it.

## Cost

Bug 594 is open again.
