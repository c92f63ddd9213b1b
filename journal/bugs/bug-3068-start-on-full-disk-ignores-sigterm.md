# Bug 3068: start on full disk ignores sigterm

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A server that started on a full disk ignored `SIGTERM`.

## Cause

The start waited for space with the signal blocked, and only the running server accepted it.

## Fix

`DiskMonitor::wait_for_space` also ends the process if a termination signal is pending.

## Tests

`tests/reproducers/core/start_on_full_disk_ignores_sigterm.py`.

## Cost

None is known.
