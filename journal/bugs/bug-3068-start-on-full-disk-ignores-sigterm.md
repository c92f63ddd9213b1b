# Bug 3068: start on full disk ignores sigterm

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A server that starts on a full disk ignores `SIGTERM`.

## Tests

`tests/reproducers/core/start_on_full_disk_ignores_sigterm.py`
