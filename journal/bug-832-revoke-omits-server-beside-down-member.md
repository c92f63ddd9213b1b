# Bug 832: credential revoke omits the revocations of servers while a member is down

Status: open.

Found by an independent tester (a model).

## Symptom

After a restore without the revocation files, `credential revoke` of a client is repeated while one of three servers is
down. It succeeds without a warning. A server credential that was revoked earlier is not revoked again, also after
that member has returned. `credential list` shows it as valid.

## Cause

`revoke_credential` drops a recorded id on any error of `check_no_server_uses`, which includes an unreachable member.

## Attempts

None.

## Tests

`tests/reproducers/operator/revoke_omits_server_beside_down_member.py` showed it in 3 of 3 runs.
The control passed in 3 of 3.
