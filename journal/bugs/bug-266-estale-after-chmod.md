# Bug 266: an unprivileged `open_requests=off` mount gives `ESTALE` after a `chmod`

Status: fixed.

Found by an independent tester (a model).

## Symptom

Reads failed after a change from 0644 to 0755, while another process polled the file.

## Cause

Each permission check of an unconfirmed file failed, and the daemon did not open it by path for a
caller that it could not trace.

## Fix

See [bug 42](bug-042-unconfirmed-permission-check.md). Only a caller who may have lost a permission
restarts.

## Tests

`tests/reproducers/mount/unprivileged_source_mount_gives_estale_after_chmod.py` passes.

## Cost

None.
