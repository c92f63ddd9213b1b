# Bug 3303: a power loss after `restore` loses the copied files

Status: fixed.

An independent tester (a model) read it in the code of 0.4.0, and another showed it.

## Symptom

The backup was copied with `cp -a`, the plan applied, and ext4 shut down without a flush. Files of the replica then differed from the backup.

A second defect: a `restore` of several directories that was interrupted could not be repeated. It stopped at the first directory that had the plan.

## Cause

`restore` synced only the maps that it wrote. It refuses a plan that the data already has, because a backup of the restored cluster needs a new id.

## Fix

It calls `syncfs` for the directory and each replica. It also writes `restore-pending`, which the server removes at its start. While that file names the
plan, a repetition succeeds without a change. Skipping every directory that has the plan was rejected: it would accept a later backup beside older ones, under one id.

## Cost

`restore` waits for the disk.

## Tests

`tests/reproducers/operator/power_loss_after_restore_loses_copy.py` and `power_loss_after_restore_loses_saved_files.py`; `test_restore_refuses_bad_input_and_changes_nothing`, which now starts the server
before it expects the refusal.
