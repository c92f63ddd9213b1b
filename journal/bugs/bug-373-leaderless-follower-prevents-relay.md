# Bug 373: a follower without a leader prevents the relay by another

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

The leader reached neither a mount nor one follower. The mount blocked, and its session expired.

## Cause

Each answer that named no leader restarted the time after which the mount asks for a relay.

## Fix

Only the follower that last named the leader can withdraw that hint.

## Tests

`tests/reproducers/faults/leaderless_follower_prevents_relay.py` failed 3 of 4 runs for the tester, and passed in 4 of
4 with the fix.

## Cost

None.
