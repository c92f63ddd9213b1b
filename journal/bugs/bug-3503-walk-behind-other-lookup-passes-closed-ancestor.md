# Bug 3503: a walk behind another process's lookup passes a closed ancestor

Status: fixed.

Found by an independent tester (a model), in the fixes of bugs 3029 and 3400.

## Symptom

Root's `stat` waits for a lease, and another user's walk sleeps behind it in `d_alloc_parallel`, or on the lock of that directory. The owner closes or moves an ancestor and creates a file. The user reads that file.

## Cause

The second thread sends no request while it waits, and then continues from the kernel's caches. Any reply to any process could make those valid.

## Fix

Beneath a directory with a recorded change that may have closed it, no reply gives attributes a timeout. A walk therefore sends a GETATTR, which is checked, before it uses any later state.
Such a change is a loss of search permission, a move to a path that not all users may search, or a recall whose result the mount has not seen yet. It counts for 10 to 20 s, like the other records.

A local move also invalidates the attributes of the moved directory. Its GETATTR is checked if it comes from a walk through it, because `..` leads to the new parent.

## Failed attempts

- No timeout only in the reply to a held LOOKUP left the secret readable in 2 of 72 rounds. Another call's GETATTR can make the attributes valid before the second thread runs.
- The present rule, but only if a request had waited since the change, left it readable in 1 of 24 runs of the second script. The request that blocks the walk can arrive after the move.

A scan of all threads could end the period earlier. It was not built, because each recall of a directory would start one.

## Tests

`tests/reproducers/permissions/walk_behind_other_lookup_passes_closed_ancestor.py`, also with `--chmod`.

`tests/reproducers/permissions/walk_behind_directory_lock_passes_closed_ancestor.py` lets the walk sleep behind a lookup or listing and an `rmdir`. Four of its five cases read the secret before the fix.

## Cost

For 10 to 20 s after such a change, each path component beneath the directory and each `read` of a file there take one GETATTR. More calls are checked, so more can meet [bug 3406](bug-3406-two-local-races-give-estale.md).
