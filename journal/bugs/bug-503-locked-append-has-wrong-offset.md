# Bug 503: an append under a lock has a wrong offset

Status: fixed.

Found by an independent tester (a model).

## Symptom

It followed the previous holder's truncation within a page.

## Cause

See [bug 502](bug-502-locked-write-overwrites-saved-record.md), which has the fix.

## Tests

`tests/reproducers/programs/locked_append_has_wrong_offset.py` failed before the fix, and passed in one run with
it.

## Cost

That of [bug 65](bug-065-offset-after-append.md).
