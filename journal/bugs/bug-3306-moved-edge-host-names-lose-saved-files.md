# Bug 3306: A saved file is lost silently, with every disk intact, after the edges' host names have moved

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/core/moved_edge_host_names_lose_saved_files.py`

- **Symptom.** `close` succeeds, the mount dies, and the session ends at `committed_sequence=0` without a warning. Another mount gets `ENOENT`. No session is left to export.
- **Promises.** "saved data survives", "the fault limits", "recovery from the edges".
- **Trigger.** docs/deployment.md, "Replace a machine: install the same directory from `setup/` under the same address". The addresses are host names, and the old machines
  still run. The manual does not say to stop them first. Running mounts keep their connections to the old edges, and `status` shows 3 connected. It needs all three
  names moved, or by the code two while the third edge is down.
- **Runs.** 2 of 2. The control stops each old edge, and passes.
- **Cause.** The session records its edges' credentials, but not their disk ids (`set_edge_attachment`). The new machines have the same credentials, so
  `EdgeQuorumCounter::has_quorum` counts three empty disks as three expected answers. No disk needs to be lost.
- **Fix.** Record the disk ids, or require `has_majority_of_logs`, and otherwise wait for an eviction, as for an unexpected credential. Let a mount reconnect when a name's address changes.

## Cause

The session recorded only the credentials of its edges. The new machines had the same ones, so three empty disks counted as three
answers.

## Fix

The session also records the disk ids. An edge with another id and without the client's log counts as a lost disk, and a recovery
waits while those are a majority. It continues once the names lead to the old disks, or after an eviction. An edge now stores its id
before it reports it. Requiring the client's log instead of the id was rejected, because an edge may forget a log without epochs.

## Failed attempts

The first version counted an edge that the client had never reached, because two names led to one disk, as a lost disk. The recovery
in `tests/reproducers/leads/one_edge_counts_twice_in_quorum.py` then waited.

## Tests

`tests/reproducers/core/moved_edge_host_names_lose_saved_files.py`

`SessionEnd.ARecoveryWaitsWhileAMajorityOfItsEdgesHasOtherDisks`

## Cost

If a majority of a dead mount's edges has really lost its disks, its session needs `admin evict`. A mount of 0.4.0 sends no disk
ids, so it keeps the bug.
