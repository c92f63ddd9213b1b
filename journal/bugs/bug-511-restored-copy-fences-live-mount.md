# Bug 511: a restored copy fences the edge log of a live mount

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

After the test of a backup, each save of a production mount waited for the datacenter.

## Cause

The copy expired the session and fenced its log. Nothing ended a fence.

## Fix

Each fencing request gives the log a new fence id. A coordinator commits the expiry before it fences. So if a renewal
succeeds that the client has sent after it saw an id, that fence came from a copy. The client then names the id, and the
edge lifts the fence unless a later request has replaced it.

## Tests

`tests/reproducers/operator/restored_copy_fences_live_mount.py` failed 2 of 2 runs for the tester, and passed 3 of 3 with
the fix. `EdgeTest.WriterCanLiftOnlyTheLatestFence` covers later fences and restarts.

## Cost

A field in two edge messages. Saves wait for the datacenter until the next renewal. With a mount or edges before
0.3.0, the fence stays.
