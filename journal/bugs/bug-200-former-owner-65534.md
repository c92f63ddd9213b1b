# Bug 200: a former owner 65534 opens a 0600 file

Status: fixed.

Found by an independent tester (a model).

## Symptom

After another mount's `chown` from 65534 to root, user 65534 read a later secret, on a mount that
kept writing the file.

## Cause

A refresh took a cached id of 65534 for the overflow id of a user namespace, and counted it as equal
to any expected id.

## Fix

It does so only if the daemon's user namespace does not map the expected id. The same holds for
groups.

## Tests

`tests/reproducers/mount/former_owner_65534_opens_file.py` passes.

## Cost

None.

## Limit

In a user namespace that maps 65534 but not the new owner, `statx` cannot tell the two apart.
The daemon now [refuses](../root-only-daemon.md) to run in a user namespace, so that case is unreachable.
