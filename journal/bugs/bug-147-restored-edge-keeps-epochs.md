# Bug 147: a restored edge keeps discarded epochs

Status: fixed.

## Found by

An audit of this journal (by a model).

## Symptom

An edge that was restored from a copy kept the epochs of ended sessions for good.

## Cause

A discard was sent only until the edge had confirmed it once.

## Fix

Each shard lists the logs of every edge once a minute, and discards those whose session it has ended and
freed.

## What remains

A log stays if the shard has no record of its session, as after a restore of the servers or after 30 days.
Nothing then proves that it was committed.

## Tests

`SessionEnd.ARestoredEdgeDiscardsTheLogOfAnEndedSessionAgain` failed on 0.2.0 and passed with the fix.

## Cost

One short connection per minute, shard and edge.
