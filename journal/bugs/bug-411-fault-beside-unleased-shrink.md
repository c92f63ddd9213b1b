# Bug 411: a page fault fails beside a shrink that needs no lease

Status: fixed.

Found by the kernel model, in the first version of the fix of bug 52. It was never released.

## Symptom

A store to a mapping got `EIO`, which is `SIGBUS`, while other mounts truncated and extended the file.

## Cause

The daemon lowered the kernel's size with a `statx`, whose `truncate_pagecache` then slept on the page of a new fault. That
fill waited for the lease, and the file grew before it arrived. The fill had to fail, because the truncation would have
removed its data.

## Fix

During such a shrink, a fill beyond the new end is answered without a lease, and the writer waits until the `statx` has
returned. The partial last page would need its data, so a size within a page is applied under a lease, after the writer's call,
if the file has been cached through an `O_RDWR` descriptor.

## Tests

`MountSimulation` in `tests/kernel_model`, whose seeds 1000000849 and 6000000682 failed.

## Cost

The first remaining case of bug 52.
