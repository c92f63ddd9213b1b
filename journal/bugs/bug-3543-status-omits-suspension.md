# Bug 3543: `status` of a suspended mount reports an outage

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

It said "the coordinator does not answer" and "saves wait for the datacenter", although the servers were healthy.

## Cause

The report did not distinguish a suspended mount from one that tries to open a session.

## Fix

It names the suspension, also as `session.is_suspended`. It then omits the edges, which belong to a session.

## Tests

`tests/reproducers/mount/status_omits_suspension.py`

## Cost

None.
