# Bug 3058: repaired logs stop shard at restart

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A healthy shard refuses to restart after two completed repairs of logs, and the manual says to restore a backup.

## Cause

Nothing cleared `has_lost_entries`.

## Fix

`Recovery::check_log` clears it together with `is_complete`, once the log has reached the position that the peers require.

## Tests

`tests/reproducers/core/repaired_logs_stop_shard_at_restart.py`

## Cost

None is known.
