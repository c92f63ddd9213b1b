# Bug 378: a read into a mapping is lost in a chroot

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change looked for the mapping's mount in the reader's mount table, which a chroot hides.

## Fix

The daemon compares the device number with its own, and also reads its own mount table.

## Tests

`tests/reproducers/programs/read_into_mapping_lost_in_chroot.py` showed it, and passes now.

## Cost

None.
