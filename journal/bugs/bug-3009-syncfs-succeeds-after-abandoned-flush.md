# Bug 3009: syncfs succeeds after abandoned flush

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1 and 6.12, `syncfs` succeeds for lost changes once the daemon is gone.

## Tests

`tests/reproducers/kernels/syncfs_succeeds_after_abandoned_flush.py`, `tests/reproducers/kernels/syncfs_succeeds_after_daemon_death.py`
