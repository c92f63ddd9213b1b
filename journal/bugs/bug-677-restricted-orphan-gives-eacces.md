# Bug 677: a restricted mount gets `EACCES` from an unlinked file after an expiry

Status: open.

Found by an independent tester (a model).

## Symptom

A restricted mount has a file open, which another mount unlinks and keeps open. After an expiry of the restricted
mount's session, `fstat` gives `EACCES` instead of the documented `ESTALE`.

## Cause

`AncestorWalk::load_node` admits an orphan only for a session with a lease on it, which the new session lacks. The
mount cannot distinguish that denial from one for a closed ancestor.

## Fix

None was implemented. Two were considered:

- If the shard answered `ESTALE`, the mount would fail the call at once. But a request also names the leases of earlier
  attempts, and only a denial is repeated with the exact needs. Calls beside an unlink would get false errors.
- A reason in the denial needs a protocol change, and each handler of `EACCES` for closed ancestors must consider it.

## Tests

`tests/reproducers/permissions/restricted_orphan_gives_eacces_after_expiry.py` is an expected failure.

## Cost

None.

## Withdrawn fix

In 2d75089b the server answered `ESTALE` for such a file, and the script passed. But
`HiddenSubtree.KeepsAnUnlinkedFileOnlyForThoseWhoHaveItOpen` requires `EACCES` for a user who never had the file open, so it was undone.
