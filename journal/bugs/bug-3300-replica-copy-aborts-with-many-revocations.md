# Bug 3300: `declare-lost` and `fsck` abort a server that copies a shard

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Once about 140 credentials are revoked, either command ends a server that receives a copy of its shard, with `the external value of key="v" is missing`.

## Cause

`check_administrator` reads the revocations from the replica's store. A copy sends the page that refers to a long list well before the list.

## Fix

`read_stored_revocations` takes the missing value for a store that has no list yet. The server's own list applies, as with an empty store.

## Tests

`tests/reproducers/core/replica_copy_aborts_with_many_revocations.py`, also with `--fsck`

## Cost

None is known.
