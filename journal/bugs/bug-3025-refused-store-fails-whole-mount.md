# Bug 3025: refused store fails whole mount

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One store after another user's `chmod 644` makes every change on a restricted mount fail until root runs `recover`. No fault.

## Cause

A `read` fills pages without a reservation if the credential may not write the file, and the daemon drops them only after its reply. A store
in between was reported like any lost store, which fails every change until `recover`.

## Fix

The write-back of such a store fails with `EACCES`, which `msync`, `fsync` and `close` report for that file. The store was never permitted,
and the credential cannot loosen that file, so no later change can depend on it.

Failing the fill instead, as for an exhausted overdraft, would make `read` fail on a readable file.

## Tests

`tests/reproducers/permissions/refused_store_fails_whole_mount.py`

## Cost

None is known.
