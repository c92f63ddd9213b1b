# Bug 519: a used overdraft fails the read of an unmapped file

Status: fixed.

Found by an independent tester (a model).

## Cause

The change of [bug 518](bug-518-stores-exceed-overdraft.md) failed every unreserved fill once half of the
overdraft was used.

## Fix

Known mappings can use only half of the overdraft. Bug 125 describes what happens once others have used the rest.

## Tests

`tests/reproducers/data/used_overdraft_fails_unmapped_read.py` showed it, and passes now.

## Cost

None.
