# Bug 3082: nonblocking lock hangs behind many waiters

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`F_SETLK` of a free range hangs behind 1,024 waiters.

## Tests

`tests/reproducers/scale/nonblocking_lock_hangs_behind_many_waiters.py`
