# Bug 3054: first call after pause gives eacces

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The first call on a new mount gives `EACCES` if the daemon is paused beyond its lease.

## Tests

`tests/reproducers/history/first_call_after_pause_gives_eacces.py`
