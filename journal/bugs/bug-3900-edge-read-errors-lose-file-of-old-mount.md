# Bug 3900: during an upgrade, read errors on the edges lose a saved file of an old mount

Status: fixed. No release has it. The fix of [bug 3067](bug-3067-unreadable-sector-stops-edge.md) caused it.

Found by an independent tester (a model).

## Symptom

The servers and edges run 0.4.1, and a mount runs 0.4.0. It saves a file and dies with its edges. One block of each edge's log gives `EIO` for 15 s at their start.
The recovery ends without the file, and logs no loss. With 0.4.0 the edges exit until the errors end.

## Cause

The edges retire their logs. Only their new disk ids make a recovery wait for those logs, and a mount before 0.4.1 reports no disk ids.

## Fix

An edge says in `EdgeRecoverReply` that it has a retired log. For a session without disk ids, each edge without its log then counts as a lost disk.

The first version counted only the edge with the retired log. Another independent tester (a model) lost the file with one retired log, one empty disk and one edge that had missed the save.

## Tests

`tests/reproducers/faults/read_errors_on_edges_lose_file_of_old_mount.py` and `read_error_beside_empty_edge_loses_file_of_old_mount.py`

## Cost

One field. If a majority of such a mount's edges stays damaged, its session needs `admin evict`, like that of a current mount.

## Remainder

See [bug 3946](bug-3946-recovery-accepts-unfilled-edge-log.md).
