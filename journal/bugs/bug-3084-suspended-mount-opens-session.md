# Bug 3084: suspended mount opens session

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A mount that is suspended while it has no session opens one, and blocks a writer for 25 s.

## Cause

The suspension was tested only before the opening of a session began.

## Fix

A suspend stops an opening that no call waits for.

## Tests

`tests/reproducers/mount/suspended_mount_opens_session.py`

`Suspend.StopsTheOpeningOfASession`

## Cost

None.
