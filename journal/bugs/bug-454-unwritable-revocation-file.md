# Bug 454: `credential revoke` succeeds although a server cannot store the revocation

Status: fixed.

## Found by

An independent tester (a model), as a lead without a script.

## Symptom

The server only logged the error, so a later restore could undo the revocation.

## Cause

The server answered from its memory.

## Fix

It writes the file before it answers. The command fails with that server's address and error, and says that the
revocation is in force.

## Tests

`test_revoke_fails_until_the_revocation_file_is_writable` failed before the fix, and passes.

## Cost

None.
