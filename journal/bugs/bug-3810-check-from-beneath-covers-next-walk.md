# Bug 3810: a check from beneath a closed directory covers a later walk through it

Status: open. It is the remainder of [bug 3626](bug-3626-ignored-reply-lets-walk-pass.md).

Found by a developer (a model), by reading that fix. No run on a real mount has shown it.

## Symptom

In the kernel model, a thread that already works beneath a closed directory passes that directory once, and reaches a file that was loosened after the closing.

## Cause

Its first call is checked, and starts beneath the directory. The kernel can still pass the directory by its former state in two cases:

- The thread enters it without a lookup, as by `..`, in the few instructions in which another thread stores its new mode ([bug 537](bug-537-concurrent-stat-returns-old-time.md)).
- The closing call is on this mount and has not been answered, and another process loosens the file meanwhile. This case was only read.

## Attempts

Recording no check during a held local change closed the second case, but caused [bug 3809](bug-3809-held-change-gives-estale-twice.md).

For the first, the check could wait for a refresh of the directory. That was not built: the request can hold locks for which a refresh must wait.

## Tests

`ClosedAncestor.ACheckFromBeneathCoversNoWalkThatOmitsTheGetattr` in the kernel model is an expected failure for the first case.
