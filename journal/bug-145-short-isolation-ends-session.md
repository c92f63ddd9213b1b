# Bug 145: an isolation shorter than the lease can end the session

Status: partly fixed.

## Found by

An audit of this journal (by a model).

## Symptom

With a round trip of 700 ms and a lease of 4 s, an isolation of 3.99 s ended the session.

## Cause

The timeout allowed a fixed time for the handshake after the isolation.

## Fix

Each renewal carries the round trip, and the timeout allows four of them, up to one lease period.

## What remains

A new leader does not know the round trip, and still allows 2 s to find it.
`SlowHandshake.AnIsolationShorterThanTheLeaseKeepsTheSessionAcrossALeaderChange` is an expected failure.

## Tests

`SlowHandshake.AnIsolationShorterThanTheLeaseKeepsTheSession` failed on 0.2.0 and passed with the fix.

## Cost

A dead mount on such a link blocks others for up to 2.125 lease periods.
