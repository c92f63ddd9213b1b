# Bug 334: a paused follower blocks the mount for which it relays

Status: fixed.

Found by an independent tester (a model) who tested the fix of [bug 98](bug-098-broken-link-blocks-mount.md).

## Symptom

A save took over 5 s although all links were intact again.

## Cause

A relayed client ignored silence while the leader stayed the same.

## Fix

After about 2.5 s without a byte, it tries the leader directly again.

## Tests

`tests/reproducers/faults/paused_follower_blocks_relayed_mount.py` passes.

## Cost

None.
