# Bug 3047: snapshot command is enabled

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`snapshot create` succeeds, but no command can read a snapshot. Its help names one that does not exist. It holds space and causes
`ENOSPC`.

## Tests

`tests/reproducers/operator/snapshot_command_is_enabled.py`
