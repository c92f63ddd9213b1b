# Bug 269: the listing of a large directory restarts for ever on a slow link

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A listing that took two lease periods to download never returned.

## Cause

Its reply delayed the renewals on the control connection. A probe was answered first, so the client
reconnected, and the transfer began again.

## Fix

Requests for the entries of a directory that is known to be large use a bulk connection. A probe does not
replace a control connection that is receiving data, and the probes keep the session alive meanwhile.

## Tests

`tests/reproducers/history/large_listing_restarts_forever.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

None.
