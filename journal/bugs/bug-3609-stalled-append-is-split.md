# Bug 3609: a stalled append is split, and returns its full count

Status: open. No fix was tried.

Found by an independent tester (a model), who tested the fix of [bug 3600](bug-3600-stalled-append-overwrites-record.md). Version 0.4.0 has it too.

## Symptom

A cached append of two pages sleeps on the second page of its buffer for about 4 s. It returns 8,192, but another mount's record lies between its halves.

## Cause

Unproven. After a relocated or reloaded part, `check_append_continuity` probably no longer finds the end of the previous part.

## Tests

`tests/reproducers/programs/stalled_append_is_split.py` is an expected failure.
