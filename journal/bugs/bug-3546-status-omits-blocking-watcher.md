# Bug 3546: `status` does not name a watcher that blocks a writer

Status: fixed.

Found by a reviewer (a model) who read the [unmerged changes](../unmerged-changes.md), and shown by a developer (a model).

## Symptom

An append waited for a paused mount that had the file open. `status` blamed the backlog, and listed no blocker.

## Cause

A shard listed only the holders that block lease requests.

## Fix

It also lists one watcher for each writer that awaits an update. The code is from the patch `rollout`.

## Tests

`tests/reproducers/mount/status_omits_blocking_watcher.py`

## Cost

`shard_lease_waits` and `shard_longest_lease_wait_seconds` now count those waits too.
