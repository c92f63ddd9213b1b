# Bug 29: a recovery that reaches other edges drops saved epochs

Status: fixed.

## Found by

A reviewer (a model) who read the code.

## Symptom

In a simulated cluster, the addresses of one site led to the edges of another. Those had no epochs, so the
session ended without its saved file.

## Cause

Any answer from all addresses proved that nothing more was saved.

## Fix

The session records the credentials of its edges, and the client counts an edge only once that is confirmed.
In a recovery, an edge with another credential and without the client's log counts as a lost disk, and those
must be no majority. Revoking a recorded credential admits any replacement. The recovery resolves a suspect
address again every 5 s.

## What remains

Mounts before 0.3.0 record no credentials, so only duplicates are detected for their sessions.

## Tests

`SessionEnd.ARecoveryWaitsWhileItReachesTheEdgesOfAnotherSite` failed on 0.2.0 and passed with the fix.

## Cost

New protocol and record fields, and usually one more request at the start of a session. After replacing a
majority of the edges of a dead mount, with new disks and credentials, the old ones must be revoked.
