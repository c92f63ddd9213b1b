# Bug 112: the recovery of 100 dead mounts stalls healthy ones

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

At 100 Mbit/s, a healthy mount's write and another office's read of it took 26 s. A simultaneous flush of
those mounts did the same.

## Cause

Each recovery read all three edges at once, so 300 connections shared the link with the recalled session.

In a flush, a credit expired after 2 s although its batch was still on the link, and that counted as an
arrival. The link also queues fairly, so small messages showed no delay. The window therefore kept growing.
Recalled sessions were exempt from it, and presumably a prefetch had recalled them all.

## Fix

A shard reads from each edge for one session at a time. The others first fence the edge with a request for no
epochs, so an unreachable edge is noticed as soon as before.

A credit that its client has confirmed lasts while the connection does, for up to 30 s. A batch that takes
over 1 s shrinks the window. Those two changes alone left 23.9 s, so only two recalled sessions per link and
shard may now exceed it.

## Tests

`tests/reproducers/scale/mass_recovery_stalls_live_mounts.py` was an expected failure. Its longest transfer
now took 2.0 s. With `--sigterm` it fell from 24.8 s to 6.2 s (one run each).
`tests/coordinator/flow_control_test.cpp` covers the credit and the window.

## Cost

Concurrent recoveries take one more round trip per request, and wait for each other. Each epoch still crosses
the link once per edge.
