# Bug 3062: damaged table properties abort server

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One bit in a table's properties aborts the server at every start.

## Tests

`tests/reproducers/core/damaged_table_properties_abort_server.py`
