# Bug 83: a restricted mount refuses a write to a set-id file

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A write through `O_RDWR` to a 04777 file of another user failed with `EPERM`.

## Cause

The reservation of the pages was authorized as a write that clears no bit.

## Fix

The reservation assumes that the set-id bits of other users and groups are cleared, and a write-back clears
them. Otherwise the servers would reject a store.

## Tests

`ReachedObject.LosesAnotherUsersSetIdBitsInAWriteBack` failed on 0.2.0 and passed with the fix.
`tests/reproducers/permissions/restricted_write_to_set_id_file.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

Unlike on ext4, such a store clears the bits.
