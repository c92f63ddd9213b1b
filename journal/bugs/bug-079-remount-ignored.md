# Bug 79: `mount -o remount,ro` succeeded without an effect

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The mount stayed writable.

## Cause

The helper took the command for a repeated `mount -a`.

## Fix

It fails and says to unmount first. It cannot tell which options of the daemon have changed.

## Tests

`tests/reproducers/operator/helper_ignores_remount.py` passes (one run).

## Cost

None.
