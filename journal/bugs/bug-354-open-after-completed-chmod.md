# Bug 354: `open` gives `ESTALE` after one completed `chmod` of an ancestor

Status: fixed.

An independent tester (a model) found it, as a regression of the fix of [bug 33](bug-033-open-passes-closed-ancestor.md).

The cause, read from the code: each further recall of the closed directory, as by a prefetch, made its former mode count
again, so a call could be restarted twice. The fix is that of [bug 72](bug-072-estale-after-second-race.md).

`tests/reproducers/permissions/open_after_completed_chmod_gives_estale.py` passes. There is no cost.
