# Bug 312: false EACCES after a remote rename and a new session

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Another mount renamed a home beneath a 0711 directory. In its next session, a restricted mount got `EACCES`
there.

## Cause

The mount knows only the old name, and the lease that proved its lookup ended with the session.

## Fix

A grant to a restricted credential has a `LookupProof` for each run of consecutive siblings, and for its fresh
ids. Its token derives from the shard's secret. After a denial, the mount presents the proofs of the
object and its ancestors. A proof replaces only the knowledge of the name, and never a search permission.

## Tests

`tests/reproducers/permissions/moved_directory_loses_search_only_path.py` passes.
`ReachedObject.StaysUsableAfterAMoveBeneathSearchOnlyDirectoriesAndANewSession` adds a file, an unknown sibling and
a closed ancestor. `ReachedObject.StaysUsableAfterAMoveIfItWasPrefetchedOrCreated` covers the objects that the first fix
gave no proof. Both fail if the shard ignores proofs. The second also fails without those of prefetched objects, or of fresh ids.

## Cost

Two message fields, which old peers ignore. Each run takes about 40 bytes in a restricted mount's grants, and about 150 in
its memory.
