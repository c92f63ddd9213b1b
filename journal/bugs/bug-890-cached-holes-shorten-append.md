# Bug 890: cached holes shorten a contended append

Status: fixed.

Found by an independent tester (a model).

## Symptom

The cached holes of a file hold most of the space. An append of 12 MiB to it, beside another mount's append, returned a
count of 5 MiB after 0.5 s. `docs/posix.md` allows that only after a wait of over 1 s. The written part is correct.

## Cause

By the code, `Coherence::write_data` marks the call as stalled as soon as it waits for its own file's pages.
`pass_resizes` applies that mark to every earlier drain, so the recall of the lease passes the call too.
Before commit 4dea1991, short counts occurred as well, but only in calls of 1.2 s or more.

## Fix

That mark was removed. The cost is a later `ENOSPC`, as recorded for [bug 93](bug-093-runaway-threads.md).

## Tests

`tests/reproducers/data/cached_holes_shorten_contended_append.py` showed it in 3 of 3 runs, and in 0 of 2 without that
commit. The control passed 58 rounds.
