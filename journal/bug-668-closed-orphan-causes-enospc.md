# Bug 668: ENOSPC just after another mount has closed a deleted file

Status: open.

Found by an independent tester (a model).

## Symptom

A distant mount closed a deleted file of 20 MiB. A near mount's `fallocate` of that size then failed with `ENOSPC` on a
file system of 32 MiB. A retry succeeded after about a round trip of the distant mount.

## Cause

The kernel sends RELEASE and FORGET after `close` has returned. The mount then relinquishes its reference after 20 ms,
and answers the resulting recall. A shard that reclaims space waits only for sessions with a grant or possible deletions.

## Failed attempts

None was made. A shard would have to ask each holder of an orphan before each refusal, and wait until that holder's
kernel has forgotten the file and its release is applied. No message confirms that, and a fixed delay would not prove it.

## Tests

`tests/reproducers/core/closed_orphan_causes_enospc.py` is the expected failure, and a race. It failed in 4 of 4 runs.

## Cost

None.
