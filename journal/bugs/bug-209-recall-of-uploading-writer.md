# Bug 209: a recall expires a writer that waits for a slow link

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A read of a file that another mount was copying expired that mount and discarded its epochs.

## Cause

The release waited for a write, which waited for the upload. The coordinator allowed the longer time for an
upload only once it held a request.

## Fix

Each renewal says whether a batch is in flight, which also selects the limit of eight lease periods.

## Tests

`tests/reproducers/history/recall_of_blocked_writer_expires_session.py` showed the bug on 0.2.0 for the
tester, and passed in one run with the fix.

## Cost

A protocol field.
