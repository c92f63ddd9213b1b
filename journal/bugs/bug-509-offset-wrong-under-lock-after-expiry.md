# Bug 509: after an expiry, an append under a lock has a wrong offset

Status: fixed.

Found by an independent tester (a model).

## Cause

The watch had ended with the session. See [bug 502](bug-502-locked-write-overwrites-saved-record.md), which has the
fix.

## Tests

`tests/reproducers/programs/offset_wrong_under_lock_after_expiry.py` failed before the fix, and passed in one run
with it.

## Cost

That of [bug 65](bug-065-offset-after-append.md).
