# Bug 401: a read gets EIO after a truncation from another PID namespace

Status: open.

## Found

The kernel model, with seed 6000000564, after a change of the space accounting had shifted its timing. It was not
reproduced on a real kernel.

## Cause

A thread outside the daemon's PID namespace truncates a file and then writes to it, while another mount extends it.
The daemon learns that such a truncation has returned when the lock of the inode is free, but the write holds that
lock again and waits for a page. The truncation then looks stalled, so the fills beyond its size fail.

## Why it is open

The `GETXATTR` that announces the write would show that the truncation has returned. But the daemon cannot tell it
from a `getxattr` call of another such thread, and a wrong guess could leave zeroed pages in the cache. No fix was
run.

## Tests

That seed is an expected failure in `MountSimulation.GivesOnlyRightAnswersDuringResizes`.
