# Bug 145: an isolation shorter than the lease can end the session

Status: fixed.

## Found by

An audit of this journal (by a model).

## Symptom

With a round trip of 700 ms and a lease of 4 s, an isolation of 3.99 s ended the session.

## Cause

The timeout allowed a fixed time for the handshake after the isolation.

## Fix

Each renewal carries the round trip, and the timeout allows four of them, up to one lease period.

A new leader allowed a fixed 2 s to be found. The session record now stores a round trip above 125 ms, and the new
leader allows 16 of them, up to 32 s.

## Tests

`SlowHandshake.AnIsolationShorterThanTheLeaseKeepsTheSession` failed on 0.2.0 and passed with the fix.
`SlowHandshake.AnIsolationShorterThanTheLeaseKeepsTheSessionAcrossALeaderChange` was an expected failure, and passes.

## Cost

A dead mount on such a link blocks others for up to 2.125 lease periods, and after a leader change for those 16 round
trips more.
