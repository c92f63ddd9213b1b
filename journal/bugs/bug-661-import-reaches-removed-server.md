# Bug 661: `import` sends the tree to a removed and revoked server

Status: fixed.

Found by an independent tester (a model).

## Symptom

The removed machine ran a backup. `import` reported success, and production did not have the tree.

## Cause

Its sessions started from all addresses of the map, including those of removed servers. Their network node had no revocations.

## Fix

The sessions of `import` and `admin export` omit removed servers. `import` collects the revocations like a mount.

## Tests

`tests/reproducers/operator/import_goes_to_revoked_server.py` failed before the fix, and passes.

## Cost

One more handshake at the start of an import, or 3 s if half of the servers are silent.
