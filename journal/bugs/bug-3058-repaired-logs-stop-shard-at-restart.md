# Bug 3058: repaired logs stop shard at restart

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A healthy shard refuses to restart after two completed repairs of logs, and the manual says to restore a backup.

## Tests

`tests/reproducers/core/repaired_logs_stop_shard_at_restart.py`
