# Bug 3025: refused store fails whole mount

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One store after another user's `chmod 644` makes every change on a restricted mount fail until root runs `recover`. No fault.

## Tests

`tests/reproducers/permissions/refused_store_fails_whole_mount.py`
