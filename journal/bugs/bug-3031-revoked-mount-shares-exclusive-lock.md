# Bug 3031: revoked mount shares exclusive lock

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A revocation frees leases and locks that are still in use. In a partition two mounts hold one exclusive lock, and a write after
the revocation is committed. A later `chmod` is ignored for 17 s in a partition, and 0.7 s otherwise.

## Tests

`tests/reproducers/permissions/revoked_mount_shares_exclusive_lock.py`
