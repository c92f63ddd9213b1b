# Bug 3034: forbidden open succeeds

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

An `open` that the credential forbids succeeds, so SQLite under `sudo` dies of `SIGBUS`. No data is exposed.

## Cause

OPEN and OPENDIR never consulted the credential.

## Fix

They call `Operation::authorize_access`, and so does a CREATE that finds an existing file. The root of the mount is exempt, because commands
open it to find the daemon; its listing still fails.

## Tests

`tests/reproducers/permissions/forbidden_open_succeeds.py`

## Cost

Each `open` evaluates the credential. It was not measured.
