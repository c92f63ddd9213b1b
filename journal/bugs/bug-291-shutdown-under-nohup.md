# Bug 291: the shutdown unit never flushed a mount that was started under `nohup`

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

Its stop action waited without end.

## Cause

The unit of [bug 28](bug-028-network-stops-before-flush.md) sent `SIGHUP`, which such a daemon ignores.

## Fix

It flushes such a mount, and then sends `SIGTERM`. It signals each daemon once, whatever its number of
bind mounts.

## Tests

`tests/reproducers/operator/shutdown_skips_mount_started_by_nohup.py` passes (one run).

## Cost

None.
