# Bug 3030: waiting getxattrat passes closed ancestor

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The check of closed ancestors skips every call that its lists omit. `getxattrat` reads a secret, and so does `openat2` with
`open_requests=off`.

## Tests

`tests/reproducers/permissions/waiting_getxattrat_passes_closed_ancestor.py`
