# Bug 3240: a mount starts on a kernel that cannot expire names

Status: fixed.

Found by an independent tester (a model), from the source of Linux. No such kernel was run.

## Symptom

Early releases of Linux 6.1 ignore `FUSE_EXPIRE_ONLY`. Each recall would detach the mounts beneath a name, and break `getcwd` there.

## Fix

The mount fails unless INIT has `FUSE_HAS_EXPIRE_ONLY`, and names that flag.

## Tests

`tests/fuse/kernel_protocol_test.cpp` checks the flag. No test runs the refusal.

## Cost

A kernel that has the feature without the flag is refused too.
