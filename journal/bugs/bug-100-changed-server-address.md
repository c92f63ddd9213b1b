# Bug 100: a changed server address blocks running mounts

Status: fixed.

Found by an independent tester (a model).

## Symptom

A mount kept connecting to the old address of its home shard's leader.

## Cause

The cluster file changes an address within one map version, and clients adopted only higher
versions.

## Fix

A client also adopts a map of the same version with other addresses.

## Tests

`tests/reproducers/operator/changed_server_address_blocks_mounts.py` passes.

## Cost

None.
