# Bug 334: a paused follower blocks the mount for which it relays

Status: open.

Found by an independent tester (a model) who tested the fix of [bug 98](bug-098-broken-link-blocks-mount.md).

## Symptom

A save took over 5 s although all links were intact again.

## Cause

A relayed client ignores silence while the leader stays the same, and so waits for the timeouts of
its connections.

## Fix

None yet. Trying the leader directly after three reports of silence made the script pass in one run.

## Tests

`tests/reproducers/faults/paused_follower_blocks_relayed_mount.py` is an expected failure.
