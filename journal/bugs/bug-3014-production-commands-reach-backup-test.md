# Bug 3014: production commands reach backup test

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Commands and new mounts for production reach a backup test at a retired address. `import` and `close` succeed there, and
`credential revoke` succeeds without revoking in production.

## Tests

`tests/reproducers/operator/production_commands_reach_backup_test.py`
