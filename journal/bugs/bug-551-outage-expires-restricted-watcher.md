# Bug 551: the outage of one shard expires a restricted mount on another

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another mount appended to a log that an idle restricted mount had open. That mount lost its session and its locks.

## Cause

Its request for the new size waited for the shard of an ancestor, so the update stayed unanswered.

## Fix

The update of a size has the same deadline as that of an owner. The request continues after the answer.

## Tests

`tests/reproducers/faults/shard_outage_expires_restricted_watcher.py` was an expected failure, and passes.

## Cost

During such an outage each append waits for most of a lease period. The watcher's `sendfile` then waits; see [bug 3041](bug-3041-ancestor-outage-makes-sendfile-miss-append.md).
