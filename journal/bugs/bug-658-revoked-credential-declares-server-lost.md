# Bug 658: a revoked credential can declare a server lost

Status: fixed.

Found by an independent tester (a model).

## Symptom

After a crash of all servers, `admin declare-lost` with a revoked credential ended the shard's wait.

## Cause

The replica read the revocations only from its store. A waiting replica has not applied its log to that.

## Fix

It also checks the server's list, which comes from the `--revocation-file`. The request for a replica's digest, which also needs no leader,
has the same check now.

## Tests

`tests/reproducers/permissions/revoked_credential_declares_server_lost.py` failed before the fix, and passes.

## Cost

None.
