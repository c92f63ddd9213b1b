# Bug 440: a mount that keeps reading can ignore a recall for ever

Status: fixed.

## Found by

An earlier test or review (by a model) left it as a lead.

## Symptom

In a simulated cluster, a session that answered no recall but always had a read in flight did not expire, and
its waiter stayed blocked.

## Cause

Since fd5edda, any unanswered read counted as a delay of the servers, which restarted the timeout of the
recall.

## Fix

Only a request that has been unanswered for a renewal interval counts.

## Tests

`Session.ThatIgnoresARecallExpiresAlthoughItKeepsReading` fails with the fix disabled, and passes with it.

## Cost

None.
