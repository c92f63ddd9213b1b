# The end of an upgrade

## Problem

Mounts and edges of every release were admitted for ever. So no fix that needs the other mounts was ever complete (bugs 52, 121 and
562), and CI compiled two old releases.

## Design

Only the previous release is admitted, until `admin finalize-upgrade` raises `min_peer_format_version`. Release 0.3.0 reports no version as a
mount or an edge. Its epoch key and its disk id tell it from older ones.

| Option | Decision |
|---|---|
| Refuse older peers in the handshake | No: a session that opens between the check and the new map would lose its unsaved changes. |
| Refuse only new sessions, and check all shards again with the new map | Chosen. The command succeeds only if no older session exists or can open. After such a race it fails, with the map already raised. |
| Wait for unreachable edges | No: one cut office would block it. An older edge that returns is not used, so its mounts save in the datacenter. |
| Raise the format version only at the finalization | No: it would extend the right to roll back, but a new mount would need a second code path for each feature of its format. |

## What was deleted

The client's encoding for format 1, `waits_for_merged_commits`, `StatusSnapshot.applied_sequence`, the eviction of sessions that old
clients closed, and the branches for 0.1.0 in `declare-lost` and `credential revoke`.

## What was kept

- The changes of hot files. An outbox of 0.2.0 can hold one, and so can an epoch that only the edges have. A conversion when a shard
  opens would miss the second, and would need the same merge code.
- The servers' checks for format versions 2 and 3. After a full stop, a shard recovers epochs before the last server has started. Until
  then the old package may be installed again, so the shard must write the old format.

## Checks with release 0.2.0

CI no longer builds 0.2.0, so these were single runs with real processes.

| Case | Result |
|---|---|
| One of three servers is upgraded | It ignores the others and logs the remedy. They continue to serve. |
| All servers are upgraded under a running mount | Its session expired, and its saved files were recovered from the edges. It logged the remedy, and its calls waited. |
| A new mount finds edges of 0.2.0 | It logs the remedy and does not use them. `finalize-upgrade` names them. |
| All processes are killed while three mounts set the times of one file, and restart with 0.4.0 | In 4 of 4 runs the file had at least the last observed time, and `fsck` was clean. The outboxes were not inspected; `tests/participant/hot_file_test.cpp` covers such a change. |
