# Bug 512: a lock waiter is overtaken while another process on its mount polls

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A later waiter on another mount got the `flock` first.

## Cause

Each refusal answers the session's only request, so the shard skipped its other claims until the next one
arrived.

## Fix

Later blocking claims wait for that request, for about a second at most.

## Tests

`tests/reproducers/programs/lock_waiter_is_overtaken_beside_poller.py` showed the bug for the tester, and
passed with the fix.

## Cost

If that mount has just died, the next waiter is delayed by up to 2 s.
