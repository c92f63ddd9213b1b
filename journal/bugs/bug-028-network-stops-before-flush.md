# Bug 28: a shutdown could stop the network before a busy mount had flushed

Status: fixed.

## Found by

A reviewer (a model) who read the code.

## How it showed

It was not reproduced, because the test machine does not run systemd.

## Cause

With `nofail`, systemd unmounts while logins still use the mount, and does not repeat the failed
`umount`.

## Fix

The package enables `epochfs-mounts.service`. It stops after the logins, and before the network and any
local server or edge. Its stop action waits for the mount units, then ends the remaining daemons of root
and waits for their flushes.

## Tests

`test_shutdown_unit_flushes_and_ends_a_busy_mount` in `tests/cluster/test_package.py` runs the stop
action on a busy mount, and passes. 0.2.0 has no such unit. No real shutdown was run.

## Cost

A machine with uncommitted changes and no network takes up to 5 minutes longer to shut down.
