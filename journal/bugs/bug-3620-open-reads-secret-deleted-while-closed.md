# Bug 3620: an `open` reads a file that had a name only while its directory was closed

Status: fixed.

Found by a developer (a model), by reading `recheck_open`. Another developer (a model) reproduced it.

## Symptom

One mount repeatedly closed a directory, created and deleted a file beneath it, and opened the directory again. On a second mount, root called `stat` on that path. Other users there read the file in 4 of 12 runs of 10 s.

## Causes

1. A walk can get its dentry without a check: from a revalidation, or from another process's lookup. Its next request is checked, but waits for the lease on the ancestor. If that has been opened again by then, the check passed,
   although the file had been deleted first.
2. Concurrent lookups replace the daemon's record of a name, so it could take a revalidation for a new lookup and answer `ESTALE`. The kernel then only repeats the LOOKUP, which counted as part of a restart and passed.

## Fix

1. The mount records each object whose latest entry reply was beneath a [possibly closed ancestor](bug-3503-walk-behind-other-lookup-passes-closed-ancestor.md). If such an object has no name left, a call with a path and an unchecked ancestor restarts.
2. A LOOKUP whose kernel stack shows a revalidation is not refused. The next request of that call is checked instead.

With only the first, the secret was read in 2 of 12 runs.

The former states of a directory now also expire one by one. They stayed for as long as the directory was recalled every 10 s.

## Tests

`tests/reproducers/permissions/open_reads_secret_deleted_while_closed.py`

## Cost

One id in memory for each such object, until the records expire. A call that races with the deletion of one restarts.
