# Bug 3426: the crash of a mount beside a container is not reported

Status: fixed.

Found by an independent tester (a model), after the fix of bug 3075. No release had it.

## Symptom

A daemon in `remount-1` was killed after the container had ended. The next mount's `status` showed no previous session. By the code, the revocations that such a daemon had learned were lost too,
and two concurrent commands could both mount.

## Cause

The next mount locked the top directory again, and read nothing in its subdirectories.

## Fix

A new daemon without a previous session takes over the one of an unused subdirectory. All daemons of a mount point use the top directory's revocations. A subdirectory whose daemon is still mounting refuses a further one.

## Tests

`tests/reproducers/mount/crash_after_remount_is_not_reported.py` and `StateDirectoryTest.*`.

## Cost

If two of these daemons have crashed, the second session is reported one mount later.
