# Bug 312: false EACCES after a remote rename and a new session

Status: partly fixed.

## Found by

An independent tester (a model).

## Symptom

Another mount renamed a home beneath a 0711 directory. In its next session, a restricted mount got `EACCES`
there.

## Cause

The mount knows only the old name, and the lease that proved its lookup ended with the session.

## Fix

A grant to a restricted credential has a `LookupProof` for each directory, and for each file that was requested by
its id or name. Its token derives from the shard's secret. After a denial, the mount presents the proofs of the
object and its ancestors. A proof replaces only the knowledge of the name, and never a search permission.

## Tests

`tests/reproducers/permissions/moved_directory_loses_search_only_path.py` passes.
`ReachedObject.StaysUsableAfterAMoveBeneathSearchOnlyDirectoriesAndANewSession` adds a file, an unknown sibling and
a closed ancestor.

## Cost

Two message fields, which old peers ignore, and about 35 bytes per directory in a restricted mount's grants.

## Limit

An object that only a prefetch has delivered may lack a proof. It is denied if it moves beneath a search-only
directory and is not used again in that session.
