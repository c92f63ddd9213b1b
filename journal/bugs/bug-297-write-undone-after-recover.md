# Bug 297: after `recover`, a write-back undoes a saved write

Status: fixed.

Found by an independent tester (a model).

## Symptom

A write to a file whose node id a discard had revoked was undone by the write-back of a mapping. No
release has this bug.

## Cause

The fix of [bug 31](bug-031-discard-exposes-subtree.md) missed one notification: `read_cached_data`
sent the inode id instead of the node id, and so found no page.

## Fix

It sends the node id, as all other notifications do.

## Tests

`tests/reproducers/mount/write_undone_after_recover.py` passes.

## Cost

None.
