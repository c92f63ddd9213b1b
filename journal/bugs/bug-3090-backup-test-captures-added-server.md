# Bug 3090: the test of a backup takes over an empty server of production

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A backup test takes over an empty server that production adds.

## Cause

The test's leader probed the removed servers at their original addresses, and an empty server adopts the map of any probe.

## Fix

The rule of bug 3014 refuses that connection. A test also probes no removed server, so it does not even try.

## Cost

A server that is drained from a test gets no probe that tells it so.

## Tests

`tests/reproducers/operator/backup_test_captures_added_server.py`
