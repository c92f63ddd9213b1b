# Bug 270: a leader that cannot commit expires every mount

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

While two of three servers waited for disk space, connected mounts lost their sessions.

## Cause

The reply to a renewal waited for a commit, and the client sent no further renewal without it.

## Fix

The session timeout starts only when the reply to the latest renewal is sent.

## Tests

`tests/reproducers/history/full_server_disks_expire_sessions.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

None.
