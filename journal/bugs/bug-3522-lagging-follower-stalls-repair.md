# Bug 3522: a follower that is behind makes each repair take 3 s

Status: fixed.

Found by an independent tester (a model).

## Symptom

Beside a follower that the log had passed, a leader repaired one block in 3 s, although the other follower was current. The lagging one got no copy until the end.

## Cause

`StoreRepairer` asked the same peer first for each key. A peer holds a request until it has caught up, so each one timed out.

## Fix

A peer whose last request has timed out is asked last, like a silent one. That also covers a peer whose disk hangs.

## Tests

`tests/reproducers/core/lagging_follower_stalls_repair.py`.

## Cost

None. The first key still waits for one timeout.
