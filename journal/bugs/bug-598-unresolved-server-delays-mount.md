# Bug 598: a mount waits for the name lookup of one listed server

Status: fixed.

Found by an independent tester (a model) who tested the fix of bug 43.

## Symptom

With a silent name server, a mount took 11 s although the other servers answered.

## Cause

The survey of revocations destroyed its network node, which joins the thread in `getaddrinfo`.

## Fix

Another thread destroys that node.

## Tests

`tests/reproducers/operator/unresolved_server_delays_mount.py` was an expected failure, and passes.

## Cost

The exit of the process still waits for the lookup.
