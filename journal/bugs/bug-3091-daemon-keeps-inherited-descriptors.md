# Bug 3091: the background daemon keeps its caller's descriptors

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The background daemon keeps its caller's descriptors, and so its locks.

## Cause

`run_in_background_process` redirected only the descriptors 0 to 2.

## Fix

The child closes the others that it has inherited, once the mount works. Closing them at once caused bug 3331. The parent keeps them, so a lock lasts until the command returns.

## Cost

None.

## Tests

`tests/reproducers/mount/daemon_keeps_inherited_descriptors.py`
