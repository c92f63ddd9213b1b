# Bug 121: a cycle of `fcntl` locks across mounts blocks without `EDEADLK`

Status: open.

The developers (models) recorded it as a limit. Two processes on two mounts that each wait for the other's range block
until a signal.

Only a mount knows which of its processes holds or awaits a lock. The shard sees sessions.

No fix has been attempted yet. `tests/cluster/test_machine_local_state.py` has its expected failure.
