# Bug 3932: the refused rest of a stalled append erases a mapped store without an error

Status: fixed. The loss is reported, and not prevented.

Found by an independent tester (a model), who tested the fix of [bug 3608](bug-3608-stalled-append-erases-mapped-store.md). Version 0.4.0 has it too.

## Symptom

That of bug 3608, if a part of the append was applied before the stall. The call returns a short count, `fsync` succeeds, and the store is not in the file.

## Cause

Only the announcement of a write recorded that it had outlasted its lease. A trace showed that an earlier part had waited for a lease, which ends the announcement.

## Fix

An append has also outlasted its lease if the size has changed since its previous part.

## Tests

`tests/reproducers/programs/refused_append_part_erases_mapped_store.py`

## Cost

That of bug 3608.

## What remains

By the code, reads and write-backs do not wait for the next part of such an append. One that runs between its copy and its WRITE can get its bytes in place of another mount's record.
No test shows that. Restoring the announcement after each part would prevent it, and was not tried.
