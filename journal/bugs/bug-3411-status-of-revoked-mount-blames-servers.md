# Bug 3411: `status` of a revoked mount blames the servers

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

It said that calls wait, that the servers do not answer, and that the coordinator does not answer. Each call failed with `EACCES`.

## Cause

The status knew only the last connection error, and a query without a session reported a timeout.

## Fix

The status has the field `revocation`, and such a query says that the client has no session.

## Cost

None.

## Tests

`tests/reproducers/permissions/status_of_revoked_mount_blames_servers.py`
