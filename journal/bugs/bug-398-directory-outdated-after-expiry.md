# Bug 398: a directory keeps its old parent and owner in a new session

Status: fixed.

Found by an independent tester (a model).

## Symptom

A move and a `chown` during an expired session never reached the kernel.

## Cause

A new session updated only the open files.

## Fix

It also updates each directory that the kernel knows, four at a time. Unused ones are pruned instead; see bug 391.

## Tests

`tests/reproducers/programs/directory_stays_outdated_after_expiry.py` passes.

## Cost

Background requests for those directories after each expiry.
