# Bug 3085: source mount never becomes idle

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A mount with `open_requests=off` never becomes idle, so a writer waits for its expiry. The manual of 0.4.0 did not say so; this one does.

## Cause

Without OPEN requests the mount does not know whether a file is open. The servers revoke an idle mount's leases without starting a
watch, so `sendfile` and mappings of an open file would use old data after a cut of 5 s instead of after the expiry.

## Options

Neither was built. Making the kernel forget all files first would prove that none is open, but would empty the page cache after each
pause. Dropping all pages once a renewal is 3.4 s late would still leave the old size to `sendfile`, and would need the watchdog to
follow that deadline.

## Tests

`tests/reproducers/mount/source_mount_never_becomes_idle.py`
