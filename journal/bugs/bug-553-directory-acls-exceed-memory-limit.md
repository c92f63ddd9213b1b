# Bug 553: directories with large ACLs take the daemon above `memory_limit`

Status: fixed.

Found by an independent tester (a model).

## Symptom

16,000 directories that inherited an ACL with 500 users took the daemon far above a limit of 96 MiB.

## Cause

For the check of bug 33, the daemon kept a copy of the ACL of each directory that the kernel knows, outside every budget.

## Fix

It keeps only the hash of an ACL with more than 16 entries. If that ACL is replaced, the directory counts as having been open
to all users.

## Tests

`tests/reproducers/data/directory_acls_exceed_memory_limit.py` passes with 57 MiB. The case `stat_beneath_large_acl` of
`tests/cluster/test_waiting_calls.py` checks that such a directory still stops a waiting call.

## Cost

A change of such an ACL restarts one call of each thread beneath it that may not search it, even if it never could.
