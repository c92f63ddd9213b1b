# Bug 832: credential revoke omits the revocations of servers while a member is down

Status: fixed.

Found by an independent tester (a model).

## Symptom

After a restore without the revocation files, `credential revoke` of a client is repeated while one of three servers is
down. It succeeds without a warning. A server credential that was revoked earlier is not revoked again, also after
that member has returned. `credential list` shows it as valid.

## Cause

`revoke_credential` drops a recorded id on any error of `check_no_server_uses`, which includes an unreachable member.

## Fix

`repeat_server_revocations` sends the recorded server ids that the cluster lacks. The command fails if a member uses one or
does not answer. The requested id is revoked before that.

## Tests

`tests/reproducers/operator/revoke_omits_server_beside_down_member.py` showed it in 3 of 3 runs.
The control passed in 3 of 3. The script passes with the fix.

## Cost

After such a restore, each `credential revoke` exits with 1 until every member answers with a valid credential.
