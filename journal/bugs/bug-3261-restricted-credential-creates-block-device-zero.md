# Bug 3261: a restricted credential creates the block device 0:0

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`mknod` of that device succeeded on a restricted mount, although such a credential may never create a device.

## Cause

`CredentialRights` tested only the device number, which is 0 for other types too.

## Fix

It also tests the type, in sessions of format version 5. The character device 0:0 stays permitted, as on Linux.

## Tests

The case with the suffix `WithNumberZero` in `tests/trust/integrity_test.cpp`

## Cost

None is known.
