# Bug 61: open files lose their protection after an expiry

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A file that was open during an expiry gave `ESTALE` and `SIGBUS` when another mount replaced it much later.

## Cause

Only a lease keeps an orphan, and a new session requested none for open files.

## Fix

A new session leases the access key of each open file in the background.

## What remains

A file that loses its last name between the expiry and that request is still destroyed, as documented. With
`open_requests=off` the daemon does not know which files are open.

## Tests

`tests/reproducers/sharing/open_file_stale_after_earlier_expiry.py` showed the bug on 0.2.0 for the tester,
and passed in one run with the fix.

## Cost

One request per open file at the start of a session.
