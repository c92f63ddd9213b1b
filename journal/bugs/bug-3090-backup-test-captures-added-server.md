# Bug 3090: backup test captures added server

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A backup test takes over an empty server that production adds.

## Tests

`tests/reproducers/operator/backup_test_captures_added_server.py`
