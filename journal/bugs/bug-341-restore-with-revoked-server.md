# Bug 341: a restore gets no leader if a server was revoked after the backup

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

`admin status` omitted the cause, and offered `declare-lost` for running servers.

## Cause

The revocation files refuse a member of the restored map. That is right, because its credential may be stolen.

## Fix

`admin status` names the revoked server and tells the operator to give it a new credential. Neither it nor `status`
offers `declare-lost` for a server that answers.

## Tests

`tests/reproducers/operator/restore_with_revoked_server_hangs.py` was an expected failure, and passes.

## Cost

The shard waits until that server has a new credential.
