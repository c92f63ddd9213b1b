# Bug 422: a fill on a full file system waits for ever

Status: fixed.

Found by the kernel model.

## Cause

The first fix of [bug 361](bug-361-read-of-holes-causes-enospc.md) let a fill wait for the release of held
space. That waited for a refresh, which slept on the page of the fill.

## Fix

A release waits for no resize; see [The space that cached pages need](../held-space.md).

## Tests

Seeds 6000000338 and 6000000750 failed before and passed after.

## Cost

None.
