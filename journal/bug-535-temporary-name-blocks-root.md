# Bug 535: a temporary name blocks the root of a mount without root

Status: open.

Found by an independent tester (a model).

## Symptom

A hidden caller's rename blocked the mount's root directory for as long as another mount resized the file. After a
kill of the daemon, the callers survived `SIGKILL` until the FUSE connection was aborted. The fix of bug 264 caused
it.

## Cause

A lookup holds the root's lock, and waits for a refresh whose temporary name needs that lock.

## Fix

None tried. The fix of bug 264 stays, because it prevents wrong data.

## Tests

None in the suite: the tester's script leaves processes that cannot be killed.
