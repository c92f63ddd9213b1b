# Bug 206: a disk from before a restore serves wrong data

Status: fixed.

Found by an independent tester (a model).

## Symptom

One server got its disk from a later backup than the restored one. It led, and saved files had the
content of abandoned ones.

## Cause

A follower took an equal term and index for an equal log.

## Fix

See [bug 205](bug-205-returning-server-undoes-restore.md).

## Tests

`tests/reproducers/operator/old_disk_after_restore_serves_wrong_data.py` passes.

## Cost

That server stays `down` until its data directory is emptied.
