# Bug 677: a restricted mount gets `EACCES` from an unlinked file after an expiry

Status: fixed.

Found by an independent tester (a model).

## Symptom

A restricted mount has a file open, which another mount unlinks and keeps open. After an expiry of the restricted
mount's session, `fstat` gives `EACCES` instead of the documented `ESTALE`.

## Cause

`AncestorWalk::load_node` admits an orphan only for a session with a lease on it, which the new session lacks. The
mount cannot distinguish that denial from one for a closed ancestor.

## Fix

A request that is repeated after a denial asks for the reason, and the shard answers `EIDRM` for an orphan without a lease. The
mount treats that as any other denial until it fails the call: with `ESTALE` if it has the file open, and otherwise with `EACCES`.
Failing at the first reply would be wrong, because a request also names the leases of earlier attempts.

## Tests

`tests/reproducers/permissions/restricted_orphan_gives_eacces_after_expiry.py` passes.

## Cost

None.

## Withdrawn fix

In 2d75089b the server answered `ESTALE` for such a file, and the script passed. But
`HiddenSubtree.KeepsAnUnlinkedFileOnlyForThoseWhoHaveItOpen` requires `EACCES` for a user who never had the file open, so it was undone.
