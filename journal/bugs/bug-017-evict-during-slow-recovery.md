# Bug 17: admin evict takes a slow recovery for unreachable edges

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

An eviction succeeded while three healthy edges were sending epochs over 20 Mbit/s.

## Cause

The edges counted as unreachable 2 s after a request without a quorum of replies.

## Fix

An eviction also needs each edge to have answered or to be unreachable. An edge is unreachable if its reply
has made no progress for 2 s and a connection has failed since, or for 30 s on an open connection, as with a
hung disk. Progress is 16 KiB of received data.

## Tests

`SessionEnd.AnEvictionIsRefusedDuringASlowTransfer` failed on 0.2.0 and passed with the fix.
`tests/reproducers/operator/evict_accepted_while_edges_answer.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

The eviction of a cut office is possible about a second later, and that of connected but silent edges after 30
s.
