# Bug 743: concurrent revocations lose a local id

Status: fixed.

Found by an independent tester (a model).

## Symptom

Concurrent `credential revoke` commands succeeded, but the credential's `.revocations` file lacked some ids. With the member down,
`import` then used a revoked server.

## Cause

`store_local_revocations` read and replaced the file without a lock.

## Fix

It holds an exclusive `flock` on the credential meanwhile. If it cannot lock that file, the command warns, as for a failed write.

## Tests

`tests/reproducers/operator/concurrent_revocations_lose_local_id.py` failed before the fix, and passes.

## Cost

Commands with one credential wait for each other's write.
