# Bug 594: stores after a refused write are discarded

Status: fixed.

Found by an independent tester (a model).

## Symptom

Processes got `ENOSPC` from `pwrite` and then stored through their mappings. Up to 434 stores were discarded, and the
mount gave `EIO`.

## Cause

The whole pages of a cached write are valid before its request, and are dropped only after the reply.

## Fix

That of [bug 592](bug-592-stores-beside-refused-writes.md).

## Failed attempt

They were dropped first, and the write then asked for space again. That lost saved data (bug 655), and was undone.

## Tests

`tests/reproducers/programs/stores_after_refused_writes_exceed_overdraft.py` failed in three of three runs for the tester,
and passes now. So does `ARefusedWriteLeavesNoPageForALaterStore` in `tests/kernel_model/full_file_system_test.cpp`.

## Cost

None.
