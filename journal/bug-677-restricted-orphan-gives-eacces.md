# Bug 677: a restricted mount gets `EACCES` from an unlinked file after an expiry

Status: fixed.

Found by an independent tester (a model).

## Symptom

A restricted mount has a file open, which another mount unlinks and keeps open. After an expiry of the restricted
mount's session, `fstat` gives `EACCES` instead of the documented `ESTALE`.

## Cause

`AncestorWalk::load_node` admits an orphan only for a session with a lease on it, which the new session lacks. The
mount could not distinguish that denial from one for a closed ancestor.

## Fix

A request that follows a denial sets `distinguishes_orphans`, and the shard then answers `ESTALE` for such an orphan. A request
also names the leases of earlier attempts, so the mount treats `ESTALE` as a denial: it fails a call only if the request named
exactly that call's needs. Older mounts would fail at once, so they still get `EACCES`. The shard grants nothing new.

## Tests

`tests/reproducers/permissions/restricted_orphan_gives_eacces_after_expiry.py` failed without the fix, and passed 8 of 8 runs with it.

## Cost

None.
