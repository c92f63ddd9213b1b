# Bug 668: ENOSPC just after another mount has closed a deleted file

Status: a limit.

Found by an independent tester (a model).

## Symptom

A distant mount closed a deleted file of 20 MiB. A near mount's `fallocate` of that size then failed with `ENOSPC` on a
file system of 32 MiB. A retry succeeded after about a round trip of the distant mount.

## Cause

The kernel sends RELEASE and FORGET after `close` has returned (`fuse_file_put` in Linux 6.12), so no daemon can make `close`
wait for the space. The mount then relinquishes its reference after 20 ms,
and answers the resulting recall. A shard that reclaims space waits only for sessions with a grant or possible deletions.

## Failed attempts

Before it recalled grants, a shard recalled the access key of each orphan from its holders, and waited up to 2 s for them.

| Recalled leases | The reproducer | With a read after the unlink | With no network delay |
|---|---|---|---|
| None | 4 of 4 runs failed | 4 of 4 failed | 4 of 4 failed |
| References | 0 of 8 failed | 8 of 8 failed | 0 of 8 failed |
| All but exclusive ones, with three clusters on two cores | Not run | 0 of 10 failed | 3 of 39 failed |

The change was not kept, because it only shortens the race. The likely cause of the last failures, which were not traced, is
that a mount can answer the recall before it has read the kernel's FORGET. No message confirms that it has, and a fixed delay
would not prove it. Each refusal would also recall deleted files that are in use, and wait for their unreachable holders.

## Tests

`tests/reproducers/core/closed_orphan_causes_enospc.py` is the expected failure, and a race. It failed in 4 of 4 runs.

## Cost

None.
