# Bug 126: a punch or ftruncate discards stores that fallocate had covered

Status: fixed.

## Found

An independent tester (a model). On a full file system, `msync` failed and 1,008 changed pages were lost.

## Cause

A punch or truncation recomputed the reservation with short blocks counted as full. Dirty pages still relied on the
released amount.

## Fix

See [bug 127](bug-127-fallocate-reserves-too-little.md). A removal releases only what its own range needed.

## Tests

`tests/reproducers/data/punch_discards_reserved_stores.py` failed on 7081d8a and passed with the fix, in one run
each.

## Cost

That of bug 127.
