# Bug 3034: forbidden open succeeds

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

An `open` that the credential forbids succeeds, so SQLite under `sudo` dies of `SIGBUS`. No data is exposed.

## Tests

`tests/reproducers/permissions/forbidden_open_succeeds.py`
