# Bug 891: a holder that waits for space causes ENOSPC on another mount

Status: fixed.

Found by an independent tester (a model).

## Symptom

The cached holes of one mount hold most of the space, and 61 of its threads write. Another mount's write of 4 MiB
fails with `ENOSPC`, although all writes together need 72 of 404 MiB.

## Cause

By the code, a reclaim does not wait for the grant of a session that waits for space itself. That mount waits for the
release of its pages before it asks again. The other mount does not, so it can be refused twice before the release.
Commit 4dea1991 extended the rule to sessions that start to wait during the reclaim.

## Attempts

That commit's changes to the reclaim and to stalled writes were undone, because they made this bug more frequent.

## Fix

A session confirms the flush of a recall only after it has returned the space of its pages; see [The space that cached pages need](../held-space.md).

## Tests

`AMountThatWaitsForSpaceReleasesItsCachedHolesForAnother` in `tests/kernel_model/full_file_system_test.cpp` covers the fix.

`tests/reproducers/data/waiting_holder_causes_remote_enospc.py` stops at its first failed round. It passed with the fix.
Before that, under a varying load:

| Build | Failed runs | Failed rounds |
|---|---|---|
| With that commit | 7 of 7 | 7 of 24 |
| With it, but without `find_blocked_sessions` | 3 of 5 | 3 of 36 |
| Without it | 2 of 6 | 2 of 86 |
| With it, control | 0 of 3 | 0 of 224 |
