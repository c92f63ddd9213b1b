# Bug 3040: sendfile after resume misses earlier epoch

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After a resume, `sendfile` misses an epoch that precedes a visible one. Extends 52.

## Cause

A new session served programs while it was still updating the kernel's sizes of the open files, which `sendfile` uses without a
request.

## Fix

Every request of a program that can show state waits until those updates have ended, for at most 2 s. Changes do not wait, because
an update can wait for them.

## What remains

After 2 s the requests continue, so that an open file of a cut office does not block the mount. That file keeps its old size
meanwhile (bug 52). A mount with `open_requests=off` does not know its open files.

## Tests

`tests/reproducers/programs/sendfile_after_resume_misses_earlier_epoch.py`

## Cost

About two round trips after each resume or expiry of a mount with open files.
