# Bug 204: `mount` with closed output exited with 0 although it failed

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The exit status was 0 without a mount.

## Cause

The readiness pipe got descriptor 2, so the first log line counted as readiness.

## Fix

Every command opens `/dev/null` for a closed standard descriptor.

## Tests

`tests/reproducers/mount/mount_with_closed_output_returns_early.py` passes (one run).

## Cost

None.
