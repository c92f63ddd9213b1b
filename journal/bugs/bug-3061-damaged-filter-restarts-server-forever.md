# Bug 3061: damaged filter restarts server forever

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One bit in a table's filter restarts the server ten times a second, without end.

## Tests

`tests/reproducers/core/damaged_filter_restarts_server_forever.py`
