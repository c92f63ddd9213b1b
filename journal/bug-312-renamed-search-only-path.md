# Bug 312: false EACCES after a remote rename and a new session

Status: open.

## Found by

An independent tester (a model).

## Symptom

Another mount renamed a home beneath a 0711 directory. In its next session, a restricted mount got `EACCES`
there.

## Cause

The mount knows only the old name, and the lease that proved its lookup ended with the session.

## Fix

None. The proof would have to outlive the session, for example as a token that the shard signs. That was not
attempted.

## Tests

The script `moved_directory_loses_search_only_path.py` in `tests/reproducers/` is an expected failure.
