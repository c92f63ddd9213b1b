# Bug 3464: a repeated `syncfs` succeeds once the daemon and its holder are dead

Status: a limit.

Found by a developer (a model), in the fix of [bug 3009](bug-3009-syncfs-succeeds-after-abandoned-flush.md).

## Symptom

Before Linux 6.18, if the process `sync-relay` is killed with the daemon, only the first `syncfs` of a descriptor fails.

By the source, Linux 6.16 and 6.17 also give only one error to the callers that wait when the daemon dies. A sync would wait for the unanswered write-back, so there is none.

## Cause

The failed write leaves the page of the relay clean, and the kernel reports the error of the file system once to each descriptor.

## Proof

Those kernels send no request for `syncfs`, and no process remains that could dirty the page again. So the call returns only the two stored errors, and reading them clears them for its
descriptor. Only a new failed write sets either. A further holder would move the limit to the kill of that one.

## Tests

`tests/reproducers/kernels/syncfs_succeeds_after_daemon_death.py --holder`
