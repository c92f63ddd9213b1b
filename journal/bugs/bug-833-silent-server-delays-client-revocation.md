# Bug 833: a silent server delays a client's revocation

Status: fixed.

Found by an independent tester (a model).

## Symptom

One of three servers is paused, and server credentials were revoked earlier. After the start of `credential revoke`, the
client's mount keeps saving: for over 20 s with 12 such credentials, and over 45 s with 20.

## Cause

Before it sends anything, `revoke_credential` calls `check_no_server_uses` once for each revoked server credential. Each
call waits about 3 s for the silent server.

## Fix

The command first sends the requested id, with those of clients and edges. It then checks only the server ids that the reply
lacks, and stops at the first unreachable member.

## Tests

`tests/reproducers/operator/silent_server_delays_client_revocation.py` showed it in 3 of 3 runs.
The control passed in 3 of 3. The script passes with the fix.

## Cost

A second request after a restore that has lost revocations of servers.
