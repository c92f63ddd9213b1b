# Bug 32: after `recover`, an old descriptor reads a 0600 file

Status: fixed.

Found by an independent tester (a model).

## Symptom

Another user opened a file after its truncation and `chmod 644`. Both were discarded. After
`recover` and one read by the owner, the old descriptor returned the secret, and old mappings could
store to it.

## Cause

Only requests checked the age of a handle, and a page that another process has cached needs no
request.

## Fix

See [bug 31](bug-031-discard-exposes-subtree.md). The old descriptor keeps a kernel inode with an
empty page cache, which no request fills.

## Tests

`tests/reproducers/permissions/recover_exposes_secret_to_old_descriptor.py` passes.
`tests/cluster/test_discarded_access.py`, which also covers mappings, fails on 0.2.0 and passes now.

## Cost

As for bug 31.
