# Bug 508: after an expiry, a write under a lock overwrites a saved record

Status: fixed.

Found by an independent tester (a model).

## Cause

The watch had ended with the session. See [bug 502](bug-502-locked-write-overwrites-saved-record.md), which has the
fix.

## Tests

`tests/reproducers/programs/locked_write_after_expiry_overwrites_record.py` failed before the fix, and passed in
one run with it.

## Cost

That of [bug 65](bug-065-offset-after-append.md).
