# Bug 3503: a walk behind another process's lookup passes a closed ancestor

Status: partly fixed.

Found by an independent tester (a model), in the fixes of bugs 3029 and 3400.

## Symptom

Root's `stat` waits for a lease, and another user's walk sleeps behind it in `d_alloc_parallel`. The owner closes an ancestor and creates a file beneath it. The user reads that file.

With a move, 0.4.0 showed it in 6 of 6 rounds and 395c1682 in 0 of 9, so a later fix may have reopened that case. 395c1682 has the case with `chmod`.

## Cause

The second thread sends no request while it waits. Root's reply had an attribute timeout, so that walk continued from the kernel's caches.

## Fix

The reply to a held LOOKUP beneath a changed ancestor has no attribute timeout, whoever sent it. The second walk then sends a GETATTR, which is checked.

## Tests

`tests/reproducers/permissions/walk_behind_other_lookup_passes_closed_ancestor.py`, also with `--chmod`. The secret was read in each round before, and in 2 of 72 rounds after, on an overloaded machine.

## What remains

Probably the first caller's own GETATTR makes the attributes valid before the second thread runs. Left to try: no timeout for that inode until every runnable thread has run (`run_after_all_threads`).
Replies to CREATE, MKDIR and READDIRPLUS, whose directory lock also makes other walks wait, were not examined.

## Cost

One more GETATTR after such a lookup by root.
