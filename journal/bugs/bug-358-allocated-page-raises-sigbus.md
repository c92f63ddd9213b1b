# Bug 358: an access to an allocated page raises SIGBUS

Status: fixed.

Found by an independent tester (a model).

## Symptom

On a full file system, a load of saved data in a short block failed.

## Cause

See [bug 345](bug-345-reserved-store-raises-sigbus.md), which has the fix.

## Tests

`tests/reproducers/data/store_to_allocated_page_raises_sigbus.py` failed before the fix, and passed in one run with
it.

## Cost

None unless the file system is full.
