# Bug 3809: a call from beneath an ancestor gets `ESTALE` while a local change of it is held

Status: fixed. No release had it.

Found by an independent reviewer (a model), by reading the fix of [bug 3626](bug-3626-ignored-reply-lets-walk-pass.md). A developer (a model) reproduced it in the kernel model.

## Symptom

An `fchmod` closed a directory, and waited for its save. A call that started beneath that directory failed if its relative path repeated the names below it.

## Cause

No check was recorded during that wait, so the restarted call was judged by its path, and restarted again.

## Fix

Checks count while the change is held. Its reply ends them, and none counts from then until the kernel has applied it.

## Tests

`ClosedAncestor.ACallFromBeneathSucceedsWhileTheChangeIsHeld` in the kernel model.

## Cost

Such a check also covers the caller's next walk until that reply; see [bug 3810](bug-3810-check-from-beneath-covers-next-walk.md).
