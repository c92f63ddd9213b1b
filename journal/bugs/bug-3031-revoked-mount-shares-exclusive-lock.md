# Bug 3031: revoked mount shares exclusive lock

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A revocation frees leases and locks that are still in use. In a partition two mounts hold one exclusive lock, and a write after
the revocation is committed. A later `chmod` is ignored for 17 s in a partition, and 0.7 s otherwise.

## Cause

The coordinator expired a revoked session at once. An expiry is safe only after the client's lease has ended.

## Fix

The coordinator serves no further request of the session except its close, and sends the list of revocations to the client. A client that
finds its own credential there drops its caches and closes the session. Any other session expires with its lease. `credential revoke` polls
the shards until no revoked session is active.

## Cost

The command, and calls that need the leases or locks of that mount, wait for up to one lease if it is cut off or runs an older release.

## Tests

`tests/reproducers/permissions/revoked_mount_shares_exclusive_lock.py`

`Revocation.KeepsTheLeasesOfACutClientUntilItsLeaseEnds`, `MakesAConnectedClientCloseItsSessionAtOnce` and
`RenewsAndServesNoClientThatIgnoresIt` in `tests/trust`
