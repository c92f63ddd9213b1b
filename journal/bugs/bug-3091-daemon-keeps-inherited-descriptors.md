# Bug 3091: the background daemon keeps its caller's descriptors

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The background daemon keeps its caller's descriptors, and so its locks.

## Cause

`run_in_background_process` redirected only the descriptors 0 to 2.

## Fix

The child closes all others but its pipe. The parent keeps them, so a lock lasts until the command returns.

## Cost

A background mount cannot read its credential from `/dev/fd/N`.

## Tests

`tests/reproducers/mount/daemon_keeps_inherited_descriptors.py`
