# Bug 3528: `fsck` names no damage in a store that is replaced during the check

Status: fixed.

Found by an independent tester (a model).

## Symptom

With unreadable headers of blob files on one replica, `fsck` ended with `incomplete` instead of `damaged`.

## Cause

The check itself starts the replacement. An erasure makes a snapshot look damaged, so the replica withheld all its findings.

## Fix

If the erased store had damage, the replica reports that.

## Tests

`tests/reproducers/core/fsck_misses_damage_of_replaced_store.py`.

## Cost

None.
