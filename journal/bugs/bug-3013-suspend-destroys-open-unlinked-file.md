# Bug 3013: suspend destroys open unlinked file

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`suspend`, which the package runs at each sleep, destroys open files without a name. A rebuilt program that still runs gets
`SIGBUS`.

## Cause

Only a lease kept an orphan allocated, and the end of the session freed all leases.

## Fix

`suspend` makes each shard store a retention for each open file, with or without a name. It keeps an orphan allocated, and reachable
for the same credential. It does not depend on the session, so it also holds if `suspend` keeps the session and the sleep expires
it, or if a call opens another session before the sleep. The mount releases it after `resume`, once a session has leased the files.
Otherwise it expires after 7 days.

Refusing the suspend would have saved only sleeps below 25 s. Retention at every expiry was rejected, because the space of a deleted
file must be free 2 s after a cut holder's expiry.

## What remains

An expiry without a suspend still destroys such files (bug 61). An `O_PATH` descriptor or a directory is retained only if its
object has no name at the suspend (bug 3421).

## Tests

`tests/reproducers/mount/suspend_destroys_open_unlinked_file.py`

`Credentials/Suspend.*` in `tests/client/suspend_test.cpp` covers removals during the sleep, kept and reopened sessions, restricted
credentials and the expiry of a retention.

## Cost

One round trip and one record per open file at each suspend. With `open_requests=off` every object that the kernel knows counts as
open. A deleted file that a sleeping machine has open keeps its space until that machine resumes, or for 7 days. While a shard has
any retention, each destruction of an object costs one more read. A 0.4.0 server ignores the records and refuses the request, so the
mount keeps its session.
