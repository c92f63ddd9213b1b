# Bug 3042: abandoned flush leaves old pages

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After a second `SIGTERM` has ended the daemon, mappings and `sendfile` keep returning replaced data. Compare 747.

## Cause

Only the close of the session dropped the kernel's caches. Every other exit skipped that, and ended the watchdog.

## Fix

Each exit without a closed session drops the caches. If that takes over 3 s, the watchdog acts as after the death of the daemon.

## Tests

`tests/reproducers/mount/abandoned_flush_leaves_old_pages.py`

## Cost

Such an exit takes up to 3 s longer.
