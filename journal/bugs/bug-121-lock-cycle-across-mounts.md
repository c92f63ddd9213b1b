# Bug 121: a cycle of `fcntl` locks across mounts blocks without `EDEADLK`

Status: unreachable.

## Found by

The developers (models) recorded it as a limit.

## Symptom

Two processes on two mounts that each wait for the other's range blocked until a signal.

## Cause

Only a mount knows which of its processes holds or awaits a lock. The shard sees sessions.

## Fix

A process that holds a lock and waits for another sends a probe twice per second. The shard forwards it to the
holders, whose mounts pass it on from each older wait. So only the probe of the newest wait of a cycle
returns, and only that call fails.

A probe sees its waits at different times. The call therefore fails only after a second probe, sent after the
return of the first, has passed the same waits.

As in Linux, open file description locks do not count. The request does not distinguish them, so a cycle
through a caller that the daemon cannot inspect is not reported, as on one mount. Nor is one through a mount
before 0.3.0, which is now [refused](../upgrade-end.md).

## Tests

`test_a_cycle_of_lock_waits_across_mounts_fails_with_edeadlk` was an expected failure, and passes.
`tests/client/lock_test.cpp` adds a cycle of four owners on three clients, and waits between two clients that
form no cycle of owners. `tests/reproducers/sharing/hidden_lock_cycle_blocks.py` is the expected failure for callers that
the daemon cannot inspect.

## Cost

Two small requests per second for each such wait. `LockRequest` and `LockRecall` have a new field, which older
mounts ignore.

## Resolution

Hidden callers are [refused](../root-only-daemon.md), and the servers accept no mount before 0.3.0.
