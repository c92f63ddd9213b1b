# Bug 836: an export before the upgrade of the servers loses its paths

Status: fixed.

Found by an independent tester (a model).

## Symptom

`admin export` of 0.3.0 runs against servers of 0.2.0. It logs the refusal of its session, waits 30 s for a directory's
path, writes `files/inode-2/saved` instead of `files/project/saved`, and exits with 0. By the code, it waits for each
committed object, and each file that needs committed data becomes partial.

## Cause

`AdminConnection::run_operation` sets no `on_session_refused`, and the export tolerates each timeout.

## Fix

If a read times out while the servers refuse the session, later reads fail at once. The export writes what it has, and fails
with the refusal.

## Tests

`tests/reproducers/operator/export_before_upgrade_loses_paths.py` showed it in 3 of 3 runs.
The control passed in 3 of 3. The script passes with the fix.

## Cost

The first read still waits 30 s, because a refusal is transient at the end of an upgrade. A timeout within an open session
still gives `inode-N` with a warning, or a partial file, as docs/operations.md describes.
