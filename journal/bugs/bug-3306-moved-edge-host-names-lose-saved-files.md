# Bug 3306: A saved file is lost silently, with every disk intact, after the edges' host names have moved

Status: open.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/core/moved_edge_host_names_lose_saved_files.py`

- **Symptom.** `close` succeeds, the mount dies, and the session ends at `committed_sequence=0` without a warning. Another mount gets `ENOENT`. No session is left to export.
- **Promises.** B8, D8, M12.
- **Trigger.** docs/deployment.md, "Replace a machine: install the same directory from `setup/` under the same address". The addresses are host names, and the old machines
  still run. The manual does not say to stop them first. Running mounts keep their connections to the old edges, and `status` shows 3 connected. It needs all three
  names moved, or by the code two while the third edge is down.
- **Runs.** 2 of 2. The control stops each old edge, and passes.
- **Cause.** The session records its edges' credentials, but not their disk ids (`set_edge_attachment`). The new machines have the same credentials, so
  `EdgeQuorumCounter::has_quorum` counts three empty disks as three expected answers. The known lead "a majority of the edges has no log" needs lost disks; this does not.
- **Fix.** Record the disk ids, or require `has_majority_of_logs`, and otherwise wait for an eviction, as for an unexpected credential. Let a mount reconnect when a name's address changes.

## Tests

`tests/reproducers/core/moved_edge_host_names_lose_saved_files.py`
