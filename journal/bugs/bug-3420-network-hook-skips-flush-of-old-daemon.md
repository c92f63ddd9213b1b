# Bug 3420: the network hook does not flush a daemon of 0.4.0

Status: fixed.

Found by an independent tester (a model), in the fixes for 0.4.1. No release had it.

## Symptom

After an upgrade of the package, `suspend --keep-session` failed on a daemon that still ran 0.4.0. Nothing flushed before NetworkManager stopped the link.

## Cause

That daemon does not know the control command `suspend_keeping_session`.

## Fix

The command then sends `flush`. The `suspend` of 0.4.0 would hold all later calls, and keep the machine awake (bug 3070).

## Tests

`tests/reproducers/mount/network_hook_skips_flush_of_old_daemon.py`

## Cost

None.
